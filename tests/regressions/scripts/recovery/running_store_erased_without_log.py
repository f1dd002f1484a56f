"""A running projection still erases the last copy of lost writes for one flipped bit, while no log replica is left (P48; W180).

Steps: write 50,000 rows. The log replica dies with its disk. One bit flips in a table of proj1, which keeps running. Read the past.
Expected: it keeps its files, as it does if it is restarted first: nothing shows that the log still has what they hold.
Got: it deletes every table, also the sound ones, and has no log or peer to fill itself from.
CONTROL=1 restarts proj1 after the flip.
"""

import contextlib
import os
import shutil
import time

import psycopg
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"


def check() -> list[str]:
    with Cluster() as c:
        store = c.dir / "proj1"
        with c.connect() as db:
            db.execute("CREATE TABLE rx (id int PRIMARY KEY, note text)")
            db.execute(
                "INSERT INTO rx SELECT n, gen_random_uuid()::text FROM generate_series(1, 50000) n"
            )
            position = db.info.parameter_status("daybook.position")
        # This empties its memory of those rows.
        c.stop("proj1")
        c.start("proj1")
        c.settle()
        db = c.officer("synced")
        time.sleep(3)
        c.kill("log1")
        shutil.rmtree(c.dir / "log1")
        tables = sorted(store.glob("*.run"), key=lambda file: file.stat().st_size)
        with tables[-1].open("r+b") as file:
            middle = tables[-1].stat().st_size // 2
            os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, middle)[0] ^ 1]), middle)
        if CONTROL:
            c.kill("proj1")
            c.start("proj1")
        with contextlib.suppress(psycopg.Error):
            db.execute(f"SELECT max(note) FROM rx AS OF POSITION {position}")
        time.sleep(5)
        gone = [it for it in tables if not any(store.glob(f"{it.name}*"))]
        print(c.output("proj1").read_text()[-600:])
        return [f"{len(gone)} of {len(tables)} tables are deleted, and no log is left"] * (
            tables[-1] in gone
        )


run(check)
