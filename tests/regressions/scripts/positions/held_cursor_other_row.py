"""A held cursor that shows none of its transaction's writes reports the commit's position, where its row is another.
Writes are known by table, so it may report no position. Its rows must be right either way.

CONTROL=1 leaves out the earlier write, which is of another row of that table.
"""

import os

from rig import Cluster, run


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        db.execute(
            "CREATE TABLE rx (id int PRIMARY KEY, n int); INSERT INTO rx VALUES (1, 0), (2, 30)"
        )
        db.execute("BEGIN")
        if os.environ.get("CONTROL") != "1":
            db.execute("UPDATE rx SET n = 1 WHERE id = 1")
        db.execute("DECLARE h CURSOR WITH HOLD FOR SELECT n FROM rx WHERE id = 2")
        db.execute("UPDATE rx SET n = 60 WHERE id = 2")
        db.execute("COMMIT")
        got = db.execute("FETCH ALL h").fetchall()
        at = db.info.parameter_status("daybook.position")
        if at == "none" and os.environ.get("CONTROL") != "1":
            return [f"FETCH gave {got}"] * (got != [(30,)])
        true = db.execute(f"SELECT n FROM rx AS OF POSITION {at} WHERE id = 2").fetchall()
        return [f"FETCH gave {got} and position {at}, where the rows are {true}"] * (got != true)


run(check)
