"""A follower that takes the backlog in parts gets `55000` at each `GRANT`, though it has had every row

CONTROL=1 takes the backlog in one part.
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
        db.execute("CREATE ROLE follower LOGIN PASSWORD 'pw'")
        after = position(db)
        db.execute("CREATE TABLE rx (id INT PRIMARY KEY)")
        for n in range(10):
            db.execute(f"INSERT INTO rx VALUES ({n})")
        db.execute("GRANT SELECT ON rx TO follower")
        db.execute("INSERT INTO rx VALUES (10)")
        end, seen = position(db), []
        with c.connect(user="follower", password="pw") as follower:
            while after < end:
                upto = end if CONTROL else min(after + 4, end)
                part = ask(
                    follower,
                    f"SELECT new ->> 'id' FROM daybook.changes({after}) WHERE position <= {upto}",
                )
                if isinstance(part, str):
                    return [f"with rows {seen} in hand, the part after {after} gives {part}"]
                seen, after = seen + [int(n) for (n,) in part], upto
        return [f"got {seen}"] * (seen != list(range(11)))


run(check)
