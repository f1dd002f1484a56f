"""Two tries roll back after a handled error. A third, with an added write before that error, or after a serial with another write altogether, commits under the id.
Expected: nothing is saved under it. CONTROL=1 leaves out the second try.
"""

import os
from contextlib import suppress

import psycopg
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"


def attempt(db: psycopg.Connection, request: str, before: list[str], after: list[str]) -> None:
    db.execute(f"BEGIN; SET LOCAL daybook.request_id = '{request}'")
    try:
        for sql in before:
            db.execute(sql)
        with suppress(psycopg.errors.UniqueViolation), db.transaction():
            db.execute("INSERT INTO rx VALUES (3)")
        for sql in after:
            db.execute(sql)
    except psycopg.Error:
        db.execute("ROLLBACK")


def check() -> list[str]:
    pay, draw = "INSERT INTO paid VALUES (10)", "INSERT INTO sales DEFAULT VALUES RETURNING k"
    cases = {
        "added": ([pay], [pay, "INSERT INTO paid VALUES (999)"]),
        "replaced": ([draw, pay], [draw, "DELETE FROM stock"]),
    }
    wrong = []
    with Cluster() as c, c.connect() as db:
        db.execute("CREATE TABLE rx (k INT PRIMARY KEY); INSERT INTO rx VALUES (3)")
        db.execute("CREATE TABLE paid (n INT); CREATE TABLE sales (k SERIAL)")
        db.execute("CREATE TABLE stock (n INT); INSERT INTO stock VALUES (1)")
        for request, (first, other) in cases.items():
            attempt(db, request, first, ["ROLLBACK"])
            if not CONTROL:
                attempt(db, request, first, ["SELECT count(*) FROM rx", "ROLLBACK"])
            for _ in range(2):
                attempt(db, request, other, ["COMMIT"])
            if db.execute("SELECT daybook.request_succeeded(%s)", [request]).fetchone() == (True,):
                wrong.append(f"{other} was saved under the id of {first}")
    return wrong


run(check)
