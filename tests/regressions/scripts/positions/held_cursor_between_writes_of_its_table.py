"""A cursor WITH HOLD shows its transaction's write, and the same row is written again. It reports a position before both.
No position has its rows.

CONTROL=1 leaves out the second write.
"""

import os

from rig import Cluster, run


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        db.execute("CREATE TABLE rx (n int); INSERT INTO rx VALUES (30)")
        db.execute("BEGIN; UPDATE rx SET n = 60")
        db.execute("DECLARE h CURSOR WITH HOLD FOR SELECT n FROM rx")
        if os.environ.get("CONTROL") != "1":
            db.execute("UPDATE rx SET n = 90")
        db.execute("COMMIT")
        got = db.execute("FETCH ALL h").fetchall()
        at = db.info.parameter_status("daybook.position")
        true = db.execute(f"SELECT n FROM rx AS OF POSITION {at}").fetchall()
        return [f"FETCH gave {got} and position {at}, where the rows are {true}"] * (got != true)


run(check)
