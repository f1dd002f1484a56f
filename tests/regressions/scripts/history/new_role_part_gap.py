"""A role that took a part of the feed before it was granted a table passes that GRANT, from a start before the role was made.

Expected: 42501 for that part, and every row after the GRANT, on any connection. CONTROL=1 takes no part before it.
"""

import os

import psycopg
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        db.execute("CREATE TABLE fill (id int PRIMARY KEY)")
        [(first,)] = db.execute("INSERT INTO fill VALUES (1) RETURNING _position")
        db.execute("INSERT INTO fill VALUES (2)")
        db.execute("CREATE ROLE follower LOGIN PASSWORD 'pw'")

        def ask(sql: str) -> object:
            with c.connect(user="follower", password="pw") as follower:
                try:
                    return follower.execute(sql).fetchall()
                except psycopg.Error as error:
                    return error.sqlstate

        feed = "SELECT new ->> 'id' FROM daybook.changes"
        assert ask("SELECT 1") == [(1,)]
        parts = [f"{feed}(0) WHERE position <= {first}", f"{feed}({first})"]
        if not CONTROL and (early := ask(parts[0])) != "42501":
            return [f"before the GRANT, the first part gave {early}"]
        db.execute("GRANT SELECT ON fill TO follower")
        got = [ask(part) for part in parts]
        return [f"the parts gave {got}"] * (got != [[("1",)], [("2",)]])


run(check)
