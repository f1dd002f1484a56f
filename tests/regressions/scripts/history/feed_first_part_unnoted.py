"""A backlog in parts, on one connection, misses an INSERT with no error, if no schema change followed its first part's start.

CONTROL=1 makes an unrelated table before the first part, and the second is then refused with 55000.
"""

import os

import psycopg
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"


def position(db: psycopg.Connection) -> int:
    return int(db.info.parameter_status("daybook.position"))


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        db.execute("CREATE ROLE r LOGIN PASSWORD 'pw'; CREATE TABLE q (k int PRIMARY KEY)")
        start = position(db)
        db.execute("INSERT INTO q VALUES (1)")
        first = position(db)
        db.execute("DELETE FROM q")
        second = position(db)
        if CONTROL:
            db.execute("CREATE TABLE unrelated (k int)")
        r, feed = c.connect(user="r", password="pw"), "SELECT op FROM daybook.changes"
        got = r.execute(f"{feed}({start}) WHERE position <= {first}").fetchall()
        db.execute("GRANT SELECT ON q TO r")
        try:
            got += r.execute(f"{feed}({first}) WHERE position <= {second}").fetchall()
            got += r.execute(f"{feed}({second})").fetchall()
        except psycopg.errors.ObjectNotInPrerequisiteState:
            return []
        whole = r.execute(f"{feed}({start})").fetchall()
        return [f"the parts gave {got}; the feed has {whole}"] * (got != whole)


run(check)
