"""A damaged projection whose store ends below the log's floor no longer copies a sound peer while no archive answers (P49, P152).

Steps: stop proj2. Write on, archive and trim. Flip a bit in proj2's table. Take the archives' mount away. Start proj2.
Expected, as on 0.5.0: it copies proj1, which needs no archive, and serves within seconds.
Got: it copies nothing and serves nothing until an archive is back.
CONTROL=1 leaves the archives in place.
"""

import os
import time

from rig import Cluster, daybook, run, wait_for
from trimming import Archives

CONTROL = os.environ.get("CONTROL") == "1"


def check() -> list[str]:
    with Cluster(logs=3, projections=2) as c:
        with c.connect("proj2") as db:
            db.execute("CREATE TABLE rx (id int PRIMARY KEY)")
            db.execute("INSERT INTO rx SELECT n FROM generate_series(1, 1000) n")
            db.execute("SELECT count(*) FROM rx")
        c.stop("proj2")
        archives = Archives(c)
        archives.trim()
        for table in (c.dir / "proj2").glob("*.run"):
            data = bytearray(table.read_bytes())
            data[-20] ^= 1
            table.write_bytes(data)
        for folder in () if CONTROL else (archives.one, archives.two):
            folder.rename(folder.with_suffix(".away"))
        # A replica keeps its last four parts in memory, which here is the whole log.
        for name in c.logs:
            c.stop(name)
            c.start(name)
        c.start("proj2")
        began = time.monotonic()
        try:
            wait_for("proj2", lambda: c.status()["proj2"]["state"] == "serving", 40)
        except TimeoutError:
            print(daybook("status", "--config", c.config).stdout)
            return [f"after 40 s proj2 is {c.status()['proj2']['state']}, beside a sound peer"]
        print(f"it serves after {time.monotonic() - began:.1f} s")
        assert c.connect("proj2").execute("SELECT count(*) FROM rx").fetchone() == (1000,)
        return []


run(check)
