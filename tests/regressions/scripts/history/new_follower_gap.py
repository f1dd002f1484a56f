"""A new follower that takes its backlog in parts passes a GRANT without the rows that its first part left out.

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
        for start, end in [(0, first), (first, second), (second, 1 << 60)]:
            part = ask(
                follower,
                f"SELECT table_name, new->>'id' FROM daybook.changes({start}) WHERE position <= {end}",
            )
            print(start, end, part)
            if isinstance(part, str):
                assert part.startswith("55000") and not CONTROL, part
                return []
            got += part
            if start == 0:
                db.execute("GRANT SELECT ON fill TO follower")
                db.execute("INSERT INTO fill VALUES (3)")
        return [f"no part was refused, and fill 1 never came: {got}"] * (("fill", "1") not in got)


run(check)
