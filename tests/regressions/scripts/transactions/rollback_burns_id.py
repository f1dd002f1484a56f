"""A try that handles an error and is then rolled back by its client leaves an id that can never commit.

The program skips a duplicate in a savepoint. Then something outside the database fails once, so psycopg rolls back.
Expected: the identical retry commits, as in 0.3.0. Got: 22023 on every retry. CONTROL=1 leaves out the duplicate.
"""

import os
from contextlib import suppress

import psycopg
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"


def dispense(c: Cluster, printer_works: bool) -> str:
    try:
        with c.connect() as db, db.transaction():
            db.execute("SET LOCAL daybook.request_id = 'r'")
            db.execute("INSERT INTO fill VALUES (1)")
            with suppress(psycopg.errors.UniqueViolation), db.transaction():
                db.execute("INSERT INTO patient VALUES (%s)", [8 if CONTROL else 7])
            if not printer_works:
                raise TimeoutError
    except TimeoutError:
        return "rolled back"
    except psycopg.Error as error:
        return str(error.sqlstate)
    return "committed"


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        db.execute(
            "CREATE TABLE fill (id INT); CREATE TABLE patient (id INT PRIMARY KEY); INSERT INTO patient VALUES (7)"
        )
        ends = [dispense(c, works) for works in (False, True, True, True)]
        rows = db.execute("SELECT * FROM fill").fetchall()
        return (
            []
            if rows == [(1,)]
            else [f"four identical tries ended in {ends}, and the table has {rows}"]
        )


run(check)
