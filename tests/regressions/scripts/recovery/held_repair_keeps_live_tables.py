"""A projection meets damage and replays the log. Its link is held where one neighbour of a live table has been dropped,
and the other not yet. Large commits (commits) or long statements (statements) were under way, and end there.
Expected (P1, P2): the sweep of dropped tables leaves the live one alone. CASE picks some.
"""

import contextlib
import os
import threading
import time
from typing import Any

import psycopg
from links import Linked
from rig import run, wait_for

SCANS, MIB = 24, 1 << 20
PATIENT = "-c daybook.wait_limit=60s"


def position(db: psycopg.Connection[Any]) -> int:
    return int(db.info.parameter_status("daybook.position") or "")


def fill(db: psycopg.Connection[Any]) -> range:
    """Gives the positions between the two drops."""
    for table in "dropped_last", "rx", "dropped_first", "scans":
        db.execute(f"CREATE TABLE {table} (id int PRIMARY KEY, body bytea)")
    db.execute("INSERT INTO rx SELECT generate_series(1, 1000), 'dose'")
    db.execute("DROP TABLE dropped_first")
    db.execute(f"CALL daybook.advance_horizon({position(db)})")
    first = position(db)
    for n in range(SCANS):
        db.execute("INSERT INTO scans VALUES (%s, %b)", (n, os.urandom(MIB)))
    db.execute("DROP TABLE dropped_last")
    return range(first + 1, position(db))


def await_sweep(db: psycopg.Connection[Any]) -> None:
    """The sweep takes its spaces in turn, so it has then done all that it found earlier."""
    db.execute("CREATE TABLE bait (id int); INSERT INTO bait VALUES (1)")
    db.execute("DROP TABLE bait")
    later = f"SELECT bytes FROM daybook.log WHERE position > {position(db)}"
    wait_for("a sweep", lambda: any(b"retention" in entry for (entry,) in db.execute(later)))


def meet_damage(c: Linked, db: psycopg.Connection[Any]) -> None:
    """Goes on until a query fails, since a merge may replace a file that it has already read."""
    with contextlib.suppress(psycopg.Error):
        while True:
            for file in list((c.dir / "proj1").glob("*.run")):
                with contextlib.suppress(FileNotFoundError), file.open("r+b") as damaged:
                    for offset in range(100, file.stat().st_size, MIB // 2):
                        os.pwrite(damaged.fileno(), b"damage", offset)
            db.execute("SELECT sum(length(body)) FROM scans AT LEAST POSITION 1")


def repair(case: str) -> list[str]:
    with Linked(1, 1) as c:
        between = fill(c.connect(options=PATIENT))
        c.stop("proj1")  # Its rows are now in files, and in no cache.
        c.start("proj1")
        c.settle()
        db, *jobs = (c.connect(options=PATIENT) for _ in range(5))
        for n, job in enumerate(jobs):
            if case == "commits":
                job.execute("BEGIN")
                job.execute("INSERT INTO scans VALUES (%s, %b)", (1000 + n, bytes(MIB + 1000)))
        time.sleep(2)  # The sweep sees the newest catalog.

        forth, back = c.links["proj1", "log1"], c.links["log1", "proj1"]
        halfway = back.carried_bytes + SCANS * MIB // 2
        back.holds_at = lambda _: back.carried_bytes > halfway
        forth.is_held = case == "commits"
        for job in jobs:
            job.pgconn.send_query(b"COMMIT" if case == "commits" else b"SELECT pg_sleep(200)")
        time.sleep(0.5)
        threading.Thread(target=meet_damage, args=(c, db), daemon=True).start()
        time.sleep(1)
        forth.is_held = False

        def is_between() -> bool:
            return c.status()["proj1"].get("replayed_position") in between

        wait_for("the replay to pass the first drop", is_between)
        for job in jobs:
            with contextlib.suppress(psycopg.OperationalError):
                job.cancel()
            job.close()
        time.sleep(3)  # Three turns of the sweep.
        wait_for("the replay to be seen still held", is_between)
        back.holds_at = None
        c.settle()
        db = c.connect(options=PATIENT)
        await_sweep(db)
        [(rows,)] = db.execute("SELECT count(*) FROM rx")
        return [f"{case}: rx has {rows} rows of the 1000 that were acknowledged"] * (rows != 1000)


cases = os.environ.get("CASE", "commits statements").split()
run(lambda: [line for case in cases for line in repair(case)])
