"""A request that failed and was rolled back is saved when sent again, if it ran one query between its error and its rollback.

Steps, with psqlODBC as installed: insert a sale; a second insert gets 23505; the handler looks something up for its message, and rolls
back. The cause goes away, and the same request comes again in the manual's retry loop. The lookup is (a) of pg_catalog alone, (b) of a table.
Expected: 23505 again or YD004, and nothing written. Got: 40001, and then a commit.
CONTROL=1 leaves out the lookup.
"""

import os
from contextlib import closing

import pyodbc
from psycopg.conninfo import conninfo_to_dict
from rig import Cluster, run

LOOKUPS = {
    "a": "SELECT relname FROM pg_catalog.pg_class WHERE relname = 'claims'",
    "b": "SELECT name FROM drugs",
}


def attempt(c: Cluster, request: str) -> str:
    given = conninfo_to_dict(c.conninfo())
    login = (
        f"Driver={{PostgreSQL Unicode}};Server=127.0.0.1;Port={given['port']};Database=daybook;"
        f"Uid={given['user']};Pwd={{{given['password']}}};SSLmode=require;CommLog=0"
    )
    with closing(pyodbc.connect(login)) as db:
        try:
            db.execute(f"SET daybook.request_id = '{request}'")
            db.execute("INSERT INTO sales VALUES (?)", 1)
            try:
                db.execute("INSERT INTO claims VALUES (?)", 7)
            except pyodbc.IntegrityError:
                if os.environ.get("CONTROL") != "1":
                    db.execute(LOOKUPS[request]).fetchall()
                raise
            db.commit()
        except pyodbc.Error as error:
            db.rollback()
            return error.args[0]
    return "committed"


def check() -> list[str]:
    with Cluster() as c, c.connect() as other:
        other.execute(
            "CREATE TABLE sales (n INT); CREATE TABLE claims (k INT PRIMARY KEY); CREATE TABLE drugs (name TEXT)"
        )
        wrong = []
        for request in LOOKUPS:
            other.execute("DELETE FROM sales; DELETE FROM claims; INSERT INTO claims VALUES (7)")
            answers = [attempt(c, request)]
            assert answers == ["23505"], answers
            other.execute("DELETE FROM claims")
            while len(answers) == 1 or answers[-1] == "40001" and len(answers) < 5:
                answers.append(attempt(c, request))
            if other.execute("SELECT n FROM sales").rowcount:
                wrong.append(f"({request}) tries under one id got {answers}")
        return wrong


run(check)
