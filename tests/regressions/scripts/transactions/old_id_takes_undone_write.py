"""Under an id that 0.3.0 stored, a transaction that keeps what the first try undid is acknowledged, and not written.

Expected: 22023 (P15), as from 0.3.0 and as for a new record. $OLD_DAYBOOK is the 0.3.0 binary.
CONTROL=1 has the new binary store the id.
"""

import os

import psycopg
import rig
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
    new = rig.DAYBOOK
    rig.DAYBOOK = new if CONTROL else os.environ["DAYBOOK_THIRD"]
    a, b = "INSERT INTO t VALUES (1)", "INSERT INTO t VALUES (2)"
    with Cluster() as c:
        with c.connect() as db:
            db.execute("CREATE TABLE t (k INT PRIMARY KEY)")
        assert attempt(c, "r", "SAVEPOINT s", a, "ROLLBACK TO s", b, "COMMIT")[-1] == "COMMIT"
        c.stop(*c.ports)
        rig.DAYBOOK = new
        c.start(*c.ports)
        c.settle()
        answers = attempt(c, "r", "SAVEPOINT s", a, "RELEASE s", b, "COMMIT")
        with c.connect() as db:
            rows = db.execute("SELECT k FROM t").fetchall()
        return [f"inserts of 1 and 2 were answered {answers}, and the table has {rows}"] * (
            "22023" not in answers
        )


run(check)
