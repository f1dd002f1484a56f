"""A WITH HOLD cursor that shows its transaction's write reports, after the commit, a position from before that write.

CONTROL=1 declares the cursor after the commit.
"""

import os

from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"


def check() -> list[str]:
    with Cluster() as c, c.connect() as db, c.connect() as other:
        db.execute("CREATE TABLE rx (id int PRIMARY KEY, n int); INSERT INTO rx VALUES (1, 30)")
        declare = "DECLARE h CURSOR WITH HOLD FOR SELECT n FROM rx"
        steps = ["COMMIT", declare] if CONTROL else [declare, "COMMIT"]
        for sql in ["BEGIN", "UPDATE rx SET n = 60", *steps]:
            db.execute(sql)
        got = db.execute("FETCH ALL FROM h").fetchall()
        at = db.info.parameter_status("daybook.position")
        true = other.execute(f"SELECT n FROM rx AS OF POSITION {at}").fetchall()
        return (
            []
            if got == true
            else [f"FETCH gave {got} and position {at}, where the rows are {true}"]
        )


run(check)
