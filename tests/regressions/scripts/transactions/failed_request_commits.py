"""A request that failed inside a savepoint and was rolled back is saved when it is sent again under the same id.

Steps, with the manual's retry loop: insert a row RETURNING its serial id; a second insert gets 23505, which ends the request;
the cause goes away; the same request comes again. (a) psycopg, with the second insert in a nested block;
(b) psqlODBC as installed, whose own savepoints do the same to a program that has none.
Expected: 23505 again or YD004, and nothing written.
Got: 40001, on which the loop tries again, and that try commits.
CONTROL=1 leaves out the nested block, and turns the driver's savepoints off.
"""

import contextlib
import logging
import os

import psycopg
import pyodbc
from psycopg.conninfo import conninfo_to_dict
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"
FIRST, SECOND = "INSERT INTO sales (n) VALUES (1) RETURNING id", "INSERT INTO claims VALUES (7)"


def by_psycopg(c: Cluster) -> str:
    try:
        with c.connect() as db, db.transaction():
            db.execute("SET LOCAL daybook.request_id = 'a'")
            db.execute(FIRST)
            with contextlib.nullcontext() if CONTROL else db.transaction():
                db.execute(SECOND)
    except psycopg.Error as error:
        return str(error.sqlstate)
    return "committed"


def by_odbc(c: Cluster) -> str:
    given = conninfo_to_dict(c.conninfo())
    login = (
        f"Driver={{PostgreSQL Unicode}};Server=127.0.0.1;Port={given['port']};Database=daybook;"
        f"Uid={given['user']};Pwd={{{given['password']}}};SSLmode=require;CommLog=0"
    ) + ";Protocol=7.4-1" * CONTROL
    with contextlib.closing(pyodbc.connect(login)) as db:
        try:
            db.execute("SET daybook.request_id = 'b'")
            db.execute(FIRST).fetchall()
            db.execute(SECOND)
            db.commit()
        except pyodbc.Error as error:
            db.rollback()
            return error.args[0]
    return "committed"


def check() -> list[str]:
    logging.disable(logging.WARNING)
    with Cluster() as c, c.connect() as other:
        other.execute(
            "CREATE TABLE sales (id SERIAL PRIMARY KEY, n INT); CREATE TABLE claims (k INT PRIMARY KEY)"
        )
        wrong = []
        for attempt in by_psycopg, by_odbc:
            other.execute("DELETE FROM sales; DELETE FROM claims; INSERT INTO claims VALUES (7)")
            answers = [attempt(c)]
            assert answers == ["23505"], answers
            other.execute("DELETE FROM claims")
            while len(answers) == 1 or answers[-1] == "40001" and len(answers) < 5:
                answers.append(attempt(c))
            if rows := other.execute("SELECT id FROM sales").fetchall():
                wrong.append(
                    f"{attempt.__name__}: tries under one id got {answers}, and sales has {rows}"
                )
        return wrong


run(check)
