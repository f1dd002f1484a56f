"""A new follower that takes its backlog in parts passes a GRANT without the rows that its first part left out.

Expected: the first part is refused until the GRANT, and then the parts have every row.
CONTROL=1 grants the table along with the other.
"""

import os

import psycopg
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"


def ask(db: psycopg.Connection, sql: str) -> object:
    try:
        return db.execute(sql).fetchall()
    except psycopg.Error as error:
        return f"{error.sqlstate}: {str(error).splitlines()[0]}"


def position(db: psycopg.Connection) -> int:
    return int(db.info.parameter_status("daybook.position"))


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        db.execute("CREATE TABLE rx (id int PRIMARY KEY); CREATE TABLE fill (id int PRIMARY KEY)")
        db.execute("INSERT INTO rx VALUES (1); INSERT INTO fill VALUES (1)")
        first = position(db)
        db.execute("INSERT INTO rx VALUES (2); INSERT INTO fill VALUES (2)")
        db.execute("CREATE ROLE follower LOGIN PASSWORD 'pw'; GRANT SELECT ON rx TO follower")
        if CONTROL:
            db.execute("GRANT SELECT ON fill TO follower")
        second = position(db)
        follower, got = c.connect(user="follower", password="pw"), []
        feed = "SELECT table_name, new->>'id' FROM daybook.changes({}) WHERE position <= {}"
        early = ask(follower, feed.format(0, first))
        if not CONTROL and not str(early).startswith("42501"):
            return [f"before the GRANT, the first part gave {early}"]
        db.execute("GRANT SELECT ON fill TO follower")
        db.execute("INSERT INTO fill VALUES (3)")
        for start, end in [(0, first), (first, second), (second, 1 << 60)]:
            got += follower.execute(feed.format(start, end)).fetchall()
        expected = [("rx", "1"), ("fill", "1"), ("rx", "2"), ("fill", "2"), ("fill", "3")]
        return [f"the parts gave {got}"] * (got != expected)


run(check)
