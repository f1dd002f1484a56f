"""A transaction's first query refuses an acknowledged position as not yet committed.

Steps: write, take the position p, and at once send `BEGIN; SELECT * FROM diff('rx', first, p) WHERE id = 1; COMMIT`.
Expected: the row. A transaction's snapshot holds every write acknowledged before it began.
Got: YD001, whenever the projection has yet to apply p. The statement's first run is on a stale snapshot, and
this error is passed on without a run on a fresh one.
"""

import threading

import psycopg
from rig import MODES, Cluster, run


def check(mode: str) -> list[str]:
    with Cluster(projections=2) as c, c.connect() as one, c.officer(mode, "proj2") as two:
        one.execute("CREATE TABLE rx (id int PRIMARY KEY, n int); CREATE TABLE filler (x text)")
        one.execute("INSERT INTO rx VALUES (1, 0)")
        first = one.info.parameter_status("daybook.position")
        for _ in range(5):
            two.execute("SELECT 1")
            c.pause("proj2")
            one.execute("INSERT INTO filler SELECT md5(g::text) FROM generate_series(1, 100000) g")
            one.execute("UPDATE rx SET n = n + 1 WHERE id = 1")
            last = one.info.parameter_status("daybook.position")
            threading.Timer(0.1, c.resume, ["proj2"]).start()
            try:
                two.execute(
                    f"BEGIN; SELECT * FROM diff('rx', {first}, {last}) WHERE id = 1; COMMIT"
                )
            except psycopg.Error as error:
                if error.sqlstate == "YD001":
                    return [
                        f"{mode}: position {last} had been acknowledged, and the query got YD001: {error}"
                    ]
                two.execute("ROLLBACK")
    return []


run(lambda: [line for mode in MODES for line in check(mode)])
