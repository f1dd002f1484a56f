"""A table is still compared with itself, if the clause stands on a `WITH` query of it

CONTROL=1 puts the clause on the table.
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
        db.execute("CREATE TABLE rx (id INT PRIMARY KEY, n INT); INSERT INTO rx VALUES (1, 30)")
        old = position(db)
        db.execute("UPDATE rx SET n = 31")
        db.execute("UPDATE rx SET n = 32")
        position(db)
        db.execute("UPDATE rx SET n = 33")
        position(db)
        named, used = (
            (f"rx AS OF POSITION {old}", "w") if CONTROL else ("rx", f"w AS OF POSITION {old}")
        )
        got = ask(
            db, f"WITH w AS (SELECT * FROM {named}) SELECT * FROM rx EXCEPT SELECT * FROM {used}"
        )
        return ["then against now finds no change"] * (got == [])


run(check)
