"""A write that follows an acknowledged ALTER TYPE is stored in the column's old precision.

Steps: through proj1, widen DATE to TIMESTAMP, REAL to DOUBLE PRECISION and INTEGER to TEXT. Once that has returned,
send an unprepared INSERT with untyped text arguments (as psycopg does for a str) to proj2, which is a moment
behind. proj2 is paused for 50 ms to make that likely; it also happens, more rarely, with no pause.

Expected, as in PostgreSQL: 2026-03-03 14:05:00, 0.123456789012 and 00710155 are stored, or the INSERT is refused.
Got: success, and 2026-03-03 00:00:00, 0.12345679104328156 and 710155 are stored.
"""

import threading

import psycopg
from rig import Cluster, run

SENT = ("2026-03-03 14:05:00", "0.123456789012", "00710155")
WIDEN = "ALTER given TYPE timestamp, ALTER mg TYPE double precision, ALTER code TYPE text"
ROUNDS = 30


def check() -> list[str]:
    wrong = []
    with Cluster(projections=2) as c:
        first, second = c.connect("proj1"), c.connect("proj2")
        for n in range(ROUNDS):
            first.execute(
                f"CREATE TABLE dose{n} (id int PRIMARY KEY, given date, mg real, code int)"
            )
            second.execute(f"SELECT * FROM dose{n}")
            c.pause("proj2")
            first.execute(f"ALTER TABLE dose{n} {WIDEN}")
            waking = threading.Timer(0.05, c.resume, ["proj2"])
            waking.start()
            try:
                second.execute(f"INSERT INTO dose{n} VALUES (1, %s, %s, %s)", SENT)
            except psycopg.Error:
                second = c.connect("proj2") if second.closed else second
                continue
            finally:
                waking.join()
            stored = first.execute(f"SELECT given::text, mg::text, code FROM dose{n}").fetchone()
            if stored != SENT:
                wrong.append(f"round {n}: sent {SENT}, stored {stored}")
    return wrong


run(check)
