"""A role that took a part of the feed before it was granted a table passes that GRANT, from a start before the role was made.

Expected: 55000 for the next part, on any connection. CONTROL=1 takes no part before the GRANT, and must get every row.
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
        assert CONTROL or ask(f"{feed}(0) WHERE position <= {first}") == []
        db.execute("GRANT SELECT ON fill TO follower")
        got, expected = ask(f"{feed}({first})"), [("2",)] if CONTROL else "55000"
        return [f"expected {expected}, got {got}"] * (got != expected)


run(check)
