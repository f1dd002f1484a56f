"""A commit succeeds in the driver and saves nothing, after an error that the application rightly handled in a savepoint.

Steps: read a row; insert row 1; in a savepoint, something fails, and meanwhile another session changes the row that was read and
creates an unrelated table; the application handles its error; commit.
Expected: row 1 is saved, or the commit fails with 40001, as it does if the table is not created.
Got: no call but the handled one raises, and nothing is saved. ROLLBACK TO got 40001, which drivers do not raise since they are
already raising the first error, and COMMIT then answered with the tag ROLLBACK and no error.
CONTROL=1 leaves out the CREATE TABLE.
"""

import contextlib
import logging
import os
import threading

import psycopg
import pyodbc
from psycopg.conninfo import conninfo_to_dict
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"
READ, INSERT = "SELECT n FROM stock WHERE id = 1", "INSERT INTO dispensings VALUES (1)"
SLOW = "SELECT count(*) FROM generate_series(1, 10000000000)"


def by_psycopg(c: Cluster, meanwhile) -> None:
    with c.connect() as db, db.transaction():
        db.execute(READ)
        db.execute(INSERT)
        with contextlib.suppress(psycopg.errors.UniqueViolation), db.transaction():
            try:
                db.execute("INSERT INTO stock VALUES (2, 0)")
            finally:
                meanwhile()


def by_odbc(c: Cluster, meanwhile) -> None:
    given = conninfo_to_dict(c.conninfo())
    login = (
        f"Driver={{PostgreSQL Unicode}};Server=127.0.0.1;Port={given['port']};Database=daybook;"
        f"Uid={given['user']};Pwd={{{given['password']}}};SSLmode=require;CommLog=0"
    )
    with contextlib.closing(pyodbc.connect(login)) as db:
        for sql in "SET statement_timeout = '1500ms'", READ, INSERT:
            db.execute(sql)
        (timer := threading.Timer(0.3, meanwhile)).start()
        try:
            db.execute(SLOW)
        except pyodbc.Error as error:
            if error.args[0] != "57014":
                raise
        timer.join()
        db.commit()


def check() -> list[str]:
    logging.disable(logging.WARNING)
    with Cluster() as c:
        other, wrong = c.connect(), []
        other.execute(
            "CREATE TABLE stock (id INT PRIMARY KEY, n INT); INSERT INTO stock VALUES (1, 5), (2, 5)"
        )
        other.execute("CREATE TABLE dispensings (id INT PRIMARY KEY)")
        for driver in by_psycopg, by_odbc:

            def meanwhile(name: str = driver.__name__) -> None:
                other.execute("UPDATE stock SET n = n + 1 WHERE id = 1")
                if not CONTROL:
                    other.execute(f"CREATE TABLE {name} (a INT)".encode())

            try:
                driver(c, meanwhile)
            except psycopg.errors.SerializationFailure:
                continue
            except pyodbc.Error as error:
                assert error.args[0] == "40001", error
                continue
            if not other.execute("DELETE FROM dispensings").rowcount:
                wrong.append(
                    f"{driver.__name__}: the insert and the commit succeeded, and nothing was saved"
                )
        return wrong


run(check)
