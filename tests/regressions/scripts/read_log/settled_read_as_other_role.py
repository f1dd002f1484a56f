"""A read through a view that goes by `current_user` settles with no row, though its reader was shown the record.

Expected: it settles with the rows shown, or stays `possible` with no position to settle it at.
CONTROL=1 has the view name the role, and must settle.
"""

import os

from rig import Cluster, run, wait_for

WHO = "'ana'" if os.environ.get("CONTROL") == "1" else "current_user"


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        db.execute(
            "CREATE TABLE rx (id text PRIMARY KEY, pharmacist text); INSERT INTO rx VALUES ('88-4410', 'ana')"
        )
        db.execute(f"CREATE VIEW mine AS SELECT id FROM rx WHERE pharmacist = {WHO}")
        db.execute("CREATE ROLE ana LOGIN PASSWORD 'pw'; GRANT SELECT ON mine TO ana")
        with c.connect(user="ana", password="pw") as ana:
            shown = ana.execute("SELECT id FROM mine").fetchall()
        reads = "SELECT certainty, statement, position FROM daybook.readers('rx', '88-4410') WHERE role = 'ana'"
        [(certainty, statement, position)] = wait_for(
            "the record", lambda: db.execute(reads).fetchall()
        )
        if (certainty, position) == ("possible", None) and WHO == "current_user":
            return []
        db.execute(f"SET daybook.as_of_position = {position}")
        settled = db.execute(statement).fetchall()
        return (
            []
            if settled == shown
            else [f"a {certainty} read showed {shown}, and settles as {settled}"]
        )


run(check)
