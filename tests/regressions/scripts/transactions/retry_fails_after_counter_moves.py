"""A retry fails for good on an old snapshot, for want of a parent that was acknowledged before the retry began.

Steps: a request reads a counter, goes on from a duplicate in a savepoint, and adds a prescription. Its first try loses its
connection before that. The prescription's patient is added, and the counter moves. The request is sent again.
Expected: one prescription, under that id, or under the next one after YD004.
Got: 23503 at every try.
CONTROL=1 leaves the counter as it was.
"""

import os
from contextlib import closing, suppress

import psycopg
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"


def attempt(c: Cluster, request: str, finish: bool = True) -> str | None:
    with closing(c.connect()) as db:
        try:
            db.execute(f"BEGIN; SET LOCAL daybook.request_id = '{request}'")
            db.execute("SELECT n FROM counter")
            with suppress(psycopg.errors.UniqueViolation), db.transaction():
                db.execute("INSERT INTO patient VALUES (99)")
            if finish:
                db.execute("INSERT INTO rx VALUES (1)")
                db.execute("COMMIT")
        except psycopg.Error as error:
            return error.sqlstate or "lost"
    return None


def check() -> list[str]:
    with Cluster() as c:
        db, request, errors = c.connect(), "r", []
        db.execute(
            "CREATE TABLE patient (id INT PRIMARY KEY); CREATE TABLE rx (patient INT REFERENCES patient)"
        )
        db.execute(
            "CREATE TABLE counter (n INT); INSERT INTO counter VALUES (0); INSERT INTO patient VALUES (99)"
        )
        assert not attempt(c, request, finish=False)
        db.execute(f"INSERT INTO patient VALUES (1); UPDATE counter SET n = {0 if CONTROL else 1}")
        while len(errors) < 4 and (error := attempt(c, request)):
            errors.append(error)
            request = "r#try-2" if error == "YD004" else request
        [(got,)] = db.execute("SELECT count(*) FROM rx")
        is_right = got == 1 and len(errors) < 4 and set(errors) <= {"40001", "YD004"}
        return [] if is_right else [f"expected 1 prescription, got {got} and {errors}"]


run(check)
