"""A view of `SELECT *` shows, in its past, a column that today's query does not read.

CONTROL=1 names the view's columns instead of `*`.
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
        view = (
            f"CREATE OR REPLACE VIEW shown AS SELECT {'id, ssn' if CONTROL else '*'} FROM patient"
        )
        db.execute(f"""CREATE TABLE patient (id int PRIMARY KEY, ssn text); INSERT INTO patient VALUES (1, '078-05-1120');
            {view}; CREATE ROLE reader LOGIN PASSWORD 'pw'""")
        before = position(db)
        db.execute("CREATE OR REPLACE VIEW shown AS SELECT id, NULL::text AS ssn FROM patient")
        db.execute("ALTER TABLE patient DROP ssn")
        db.execute("ALTER TABLE patient ADD ssn text DEFAULT 'masked'")
        db.execute(view)
        db.execute("GRANT SELECT ON shown TO reader")
        reader = c.connect(user="reader", password="pw")
        print("today:", ask(reader, "SELECT * FROM shown"))
        past = ask(reader, f"SELECT * FROM shown AS OF POSITION {before}")
        print("past:", past)
        return [f"the view's reader got the dropped column: {past}"] * ("078" in str(past))


run(check)
