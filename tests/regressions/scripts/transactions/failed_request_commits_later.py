"""A request that failed inside a savepoint and was rolled back commits when it is sent again.

Expected: a repeat gets the first error and writes nothing (P14), and other statements get 22023 (P15), as in 0.3.0.
CONTROL=1 leaves out the savepoint around the statement that fails.
"""

import os

import psycopg
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"


def attempt(c: Cluster, request_id: str, *statements: str) -> list[str]:
    """One try, on a new connection. Gives each statement's rows, tag or SQLSTATE."""
    answers = []
    with c.connect() as db:
        db.execute(f"BEGIN; SET LOCAL daybook.request_id = '{request_id}'")
        for sql in statements:
            try:
                cursor = db.execute(sql)
                answers.append(
                    str(cursor.fetchall() if cursor.description else cursor.statusmessage)
                )
            except psycopg.Error as error:
                answers.append(str(error.sqlstate))
    return answers


def check() -> list[str]:
    wrong = []
    mark = "SELECT 1" if CONTROL else "SAVEPOINT s"
    with Cluster() as c, c.connect() as db:
        db.execute("CREATE TABLE patient (k INT PRIMARY KEY); INSERT INTO patient VALUES (1)")
        db.execute("CREATE TABLE fill (k INT PRIMARY KEY); INSERT INTO fill VALUES (1), (2)")

        # The same statements each time: one error is handled, and a second ends the request.
        request = ["SAVEPOINT p", "INSERT INTO patient VALUES (1)", "ROLLBACK TO p", "RELEASE p"]
        request += [mark, "INSERT INTO fill VALUES (1)", "COMMIT"]
        assert attempt(c, "same", *request)[-2:] == ["23505", "ROLLBACK"]
        db.execute("DELETE FROM fill WHERE k = 1")
        later = [attempt(c, "same", *request)[-2:] for _ in range(2)]
        if db.execute("SELECT 1 FROM fill WHERE k = 1").fetchall():
            wrong.append(
                f"the first try got 23505, and two identical repeats got {later}. The row is saved"
            )

        # A program that writes what it has read.
        def dispense() -> str:
            with c.connect() as app:
                app.execute("BEGIN; SET LOCAL daybook.request_id = 'read'")
                [(next_key,)] = app.execute("SELECT max(k) + 1 FROM patient")
                app.execute(mark)
                try:
                    app.execute("INSERT INTO fill VALUES (%s)", [next_key])
                    return str(app.execute("COMMIT").statusmessage)
                except psycopg.Error as error:
                    app.execute("ROLLBACK")
                    return str(error.sqlstate)

        assert dispense() == "23505"
        db.execute("INSERT INTO patient VALUES (2)")
        if (got := dispense()) != "23505":
            wrong.append(
                f"a program that reads and then writes got 23505, and its repeat got {got}"
            )

        assert attempt(c, "other", mark, "INSERT INTO fill VALUES (2)", "ROLLBACK")[1] == "23505"
        if "22023" not in (
            answers := attempt(c, "other", mark, "INSERT INTO fill VALUES (9)", "COMMIT")
        ):
            wrong.append(
                f"other statements under a failed request's id should get 22023, and got {answers}"
            )
    return wrong


run(check)
