"""A count of an earlier stretch of the feed makes the session pass a GRANT whose rows it never got.

Expected: 42501 for the poll and the count, and every row after the GRANT. CONTROL=1 leaves out the count.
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
        poll = f"SELECT table_name, new->>'id' FROM daybook.changes({start})"
        count = f"SELECT count(*) FROM daybook.changes({start}) WHERE table_name = 'rx'"
        early = [ask(follower, sql) for sql in ([poll] if CONTROL else [poll, count])]
        wrong = [f"before the GRANT: {it}" for it in early if not str(it).startswith("42501")]
        db.execute("GRANT SELECT ON fill TO follower; INSERT INTO fill VALUES (2)")
        got, expected = ask(follower, poll), [("rx", "1"), ("fill", "1"), ("fill", "2")]
        return wrong + [f"after the GRANT: {got}"] * (got != expected)


run(check)
