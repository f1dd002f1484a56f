"""A backlog in parts, on one connection, misses a DELETE with no error. CONTROL=1 revokes nothing."""

import os

import psycopg
from feed import take_part
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"


def position(db: psycopg.Connection) -> int:
    return int(db.info.parameter_status("daybook.position"))


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        db.execute("CREATE ROLE r LOGIN PASSWORD 'pw'")
        r = c.connect(user="r", password="pw")
        db.execute("CREATE TABLE q (k int PRIMARY KEY)")
        start = position(db)
        db.execute("INSERT INTO q VALUES (1)")
        first = position(db)
        db.execute("DELETE FROM q")
        second = position(db)
        feed = "SELECT op FROM daybook.changes"
        db.execute("GRANT SELECT ON q TO r")
        got = take_part(db, r, f"{feed}({start}) WHERE position <= {first}")
        if not CONTROL:
            db.execute("REVOKE SELECT ON q FROM r")
        got += take_part(db, r, f"{feed}({first}) WHERE position <= {second}")
        db.execute("GRANT SELECT ON q TO r")
        got += take_part(db, r, f"{feed}({second})")
        return [f"the parts gave {got}"] * (got != [("insert",), ("delete",)])


run(check)
