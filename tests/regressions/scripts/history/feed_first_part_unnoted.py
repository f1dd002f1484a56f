"""A backlog in parts, on one connection, misses an INSERT with no error, if no schema change followed its first part's start.

Expected: the first part is refused until the GRANT, and then the parts have both changes.
CONTROL=1 makes an unrelated table before the first part.
"""

import contextlib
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
        parts = [f"({start}) WHERE position <= {first}", f"({first}) WHERE position <= {second}"]
        with contextlib.suppress(psycopg.errors.InsufficientPrivilege):
            return [f"before the GRANT, a part gave {r.execute(feed + parts[0]).fetchall()}"]
        db.execute("GRANT SELECT ON ALL TABLES IN SCHEMA public TO r")
        got = [row for part in [*parts, f"({second})"] for row in r.execute(feed + part)]
        return [f"the parts gave {got}"] * (got != [("insert",), ("delete",)])


run(check)
