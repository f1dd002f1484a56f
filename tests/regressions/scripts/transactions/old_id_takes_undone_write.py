"""Under an id that 0.3.0 stored, a transaction that keeps what the first try undid is acknowledged, and not written.

Expected: 22023 (P15), as from 0.3.0 and as for a new record.
CONTROL=1 has the new binary store the id.
"""

import os

import psycopg
from rig import Cluster, run
from stored import THIS_BUILD, Stored

CONTROL = os.environ.get("CONTROL") == "1"
A, B = "INSERT INTO t VALUES (1)", "INSERT INTO t VALUES (2)"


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


def make(c: Cluster) -> None:
    with c.connect() as db:
        db.execute("CREATE TABLE t (k INT PRIMARY KEY)")
    assert attempt(c, "r", "SAVEPOINT s", A, "ROLLBACK TO s", B, "COMMIT")[-1] == "COMMIT"


def check() -> list[str]:
    with Stored(THIS_BUILD if CONTROL else "0.3.0", make) as c:
        answers = attempt(c, "r", "SAVEPOINT s", A, "RELEASE s", B, "COMMIT")
        with c.connect() as db:
            rows = db.execute("SELECT k FROM t").fetchall()
        return [f"inserts of 1 and 2 were answered {answers}, and the table has {rows}"] * (
            "22023" not in answers
        )


run(check)
