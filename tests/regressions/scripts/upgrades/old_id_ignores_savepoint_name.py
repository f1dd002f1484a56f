"""Under an id that 0.3.0 stored, a try that rolls back to another savepoint is acknowledged, and not written.

Expected: 22023 (P15). 0.3.0 misses it too. CONTROL=1 has the new binary store the id.
"""

import os

import psycopg
from rig import Cluster, run
from stored import THIS_BUILD, Stored

CONTROL = os.environ.get("CONTROL") == "1"
START = ["SAVEPOINT a", "INSERT INTO t VALUES (1)", "SAVEPOINT b", "INSERT INTO t VALUES (2)"]


def attempt(c: Cluster, request_id: str, *statements: str) -> list[str]:
    """One try, on a new connection. Gives each tag or SQLSTATE."""
    answers = []
    with c.connect() as db:
        db.execute(f"BEGIN; SET LOCAL daybook.request_id = '{request_id}'")
        for sql in statements:
            try:
                answers.append(str(db.execute(sql).statusmessage))
            except psycopg.Error as error:
                answers.append(str(error.sqlstate))
    return answers


def make(c: Cluster) -> None:
    with c.connect() as db:
        db.execute("CREATE TABLE t (k INT PRIMARY KEY)")
    assert attempt(c, "r", *START, "ROLLBACK TO a", "COMMIT")[-1] == "COMMIT"


def check() -> list[str]:
    with Stored(THIS_BUILD if CONTROL else "0.3.0", make) as c:
        answers = attempt(c, "r", *START, "ROLLBACK TO b", "COMMIT")
        with c.connect() as db:
            rows = db.execute("SELECT k FROM t").fetchall()
        return [f"a try that keeps row 1 got {answers}, and the table has {rows}"] * (
            "22023" not in answers
        )


run(check)
