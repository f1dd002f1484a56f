"""Running the same `CREATE OR REPLACE VIEW` again closes the past to its readers, if a column that it never uses was added

CONTROL=1 adds a column of a name that the other table lacks.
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
        db.execute("CREATE ROLE reader LOGIN PASSWORD 'pw'")
        db.execute(
            "CREATE TABLE rx (id INT PRIMARY KEY, note TEXT); CREATE TABLE patient (id INT PRIMARY KEY, name TEXT)"
        )
        db.execute("INSERT INTO rx VALUES (1, 'a'); INSERT INTO patient VALUES (1, 'ann')")
        view = "CREATE OR REPLACE VIEW v AS SELECT rx.id, p.name FROM rx JOIN patient p ON p.id = rx.id"
        db.execute(f"{view}; GRANT SELECT ON v TO reader")
        then = position(db)
        db.execute(f"ALTER TABLE patient ADD {'other' if CONTROL else 'note'} TEXT")
        db.execute(view)
        with c.connect(user="reader", password="pw") as reader:
            got = ask(reader, f"SELECT * FROM v AS OF POSITION {then}")
        return [f"the view's past gives {got}"] * (got != [(1, "ann")])


run(check)
