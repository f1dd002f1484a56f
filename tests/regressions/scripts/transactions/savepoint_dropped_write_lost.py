"""A committed transaction lacks a write that succeeded, when each statement is sent with a SAVEPOINT before it.

psqlODBC by default, and JDBC with `autosave=always`, send `SAVEPOINT s` along with each statement, under one name, and
`ROLLBACK TO s` after an error. This script does the same.
Steps: BEGIN; insert row 1; a statement that fails with a timeout, a limit or a `YD` code; insert row 2; COMMIT.
Expected: rows 1 and 2, as after any other error and as on PostgreSQL; or a commit that fails.
Got: COMMIT succeeds with only row 2. The error took the place of the SAVEPOINT before its statement, so
`ROLLBACK TO` went back to the one before the first insert. psqlODBC drops every earlier statement.
"""

import psycopg
from rig import Cluster, run

FAILING = [
    "INSERT INTO dispensings VALUES (1)",
    "SELECT * FROM dispensings AS OF POSITION 999999999",
    "SELECT count(*) FROM generate_series(1, 10000000000)",
    "SELECT repeat('x', 2000000000)",
    "SELECT * FROM stock FOR UPDATE",
]


def check() -> list[str]:
    with Cluster() as c:
        db, holder, wrong = c.connect(), c.connect(), []
        db.execute("CREATE TABLE dispensings (id INT PRIMARY KEY)")
        db.execute("CREATE TABLE stock (id INT PRIMARY KEY); INSERT INTO stock VALUES (1)")
        db.execute("SET statement_timeout = '1s'; SET daybook.wait_limit = '1s'")
        holder.execute("BEGIN; LOCK TABLE stock")

        def send(statement: str) -> str | None:
            try:
                db.execute(f"SAVEPOINT s; {statement}".encode())
            except psycopg.DatabaseError as error:
                db.execute("ROLLBACK TO s")
                return error.sqlstate
            return None

        for failing in FAILING:
            db.execute("DELETE FROM dispensings")
            try:
                db.execute("BEGIN")
                assert send("INSERT INTO dispensings VALUES (1)") is None
                code = send(failing)
                assert send("INSERT INTO dispensings VALUES (2)") is None
                tag = db.execute("COMMIT").statusmessage
            except psycopg.DatabaseError:
                db.execute("ROLLBACK")
                continue
            rows = db.execute("SELECT id FROM dispensings ORDER BY id").fetchall()
            if tag == "COMMIT" and rows != [(1,), (2,)]:
                wrong.append(
                    f"after {code}, both inserts and the COMMIT succeeded, and the table has {rows}"
                )
        return wrong


run(check)
