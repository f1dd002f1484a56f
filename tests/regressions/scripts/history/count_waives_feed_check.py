"""A count of an earlier stretch of the feed makes the session pass a GRANT whose rows it never got.

CONTROL=1 leaves out the count.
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
        db.execute("""CREATE TABLE rx (id int PRIMARY KEY); CREATE TABLE fill (id int PRIMARY KEY);
            CREATE ROLE follower LOGIN PASSWORD 'pw'; GRANT SELECT ON rx TO follower""")
        start = position(db)
        db.execute("INSERT INTO rx VALUES (1); INSERT INTO fill VALUES (1)")
        follower = c.connect(user="follower", password="pw")
        got = ask(follower, f"SELECT table_name, new->>'id' FROM daybook.changes({start})")
        place = position(follower)
        db.execute("GRANT SELECT ON fill TO follower; INSERT INTO fill VALUES (2)")
        if not CONTROL:
            ask(
                follower,
                f"SELECT count(*) FROM daybook.changes({start}) WHERE position <= {place} AND table_name = 'rx'",
            )
        more = ask(follower, f"SELECT table_name, new->>'id' FROM daybook.changes({place})")
        return [f"the polls gave {got} and {more}: no fill 1, and no 55000"] * (
            not str(more).startswith("55000")
        )


run(check)
