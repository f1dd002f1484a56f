"""A backlog in parts, each on a new connection, misses a DELETE, with no error. CONTROL=1 revokes nothing."""

import os

import psycopg
from feed import take_part
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"


def position(db: psycopg.Connection) -> int:
    return int(db.info.parameter_status("daybook.position"))


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:

        def part(rest: str) -> list[object]:
            with c.connect(user="r", password="pw") as r:
                return take_part(db, r, f"SELECT op FROM daybook.changes{rest}")

        db.execute("CREATE ROLE r LOGIN PASSWORD 'pw'; CREATE TABLE q (k int PRIMARY KEY)")
        start = position(db)
        db.execute("INSERT INTO q VALUES (1)")
        first = position(db)
        db.execute("DELETE FROM q")
        second = position(db)
        db.execute("GRANT SELECT ON q TO r")
        got = part(f"({start}) WHERE position <= {first}")
        if not CONTROL:
            db.execute("REVOKE SELECT ON q FROM r")
        got += part(f"({first}) WHERE position <= {second}")
        db.execute("GRANT SELECT ON q TO r")
        got += part(f"({second})")
        return [f"the parts gave {got}"] * (got != [("insert",), ("delete",)])


run(check)
