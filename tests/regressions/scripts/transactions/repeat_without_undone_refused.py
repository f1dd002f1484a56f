"""A repeat that leaves out what its first try undid gets 22023, if the first try then sent the same statement again.

Expected: COMMIT. transactions.md: "It may leave out what the first try undid."
CONTROL=1 makes the undone statement another one.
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
    update = "UPDATE t SET v = v + 1"
    undone = "UPDATE t SET v = v + 2" if CONTROL else update
    with Cluster() as c, c.connect() as db:
        db.execute("CREATE TABLE t (v INT); INSERT INTO t VALUES (0)")
        assert (
            attempt(c, "r", "SAVEPOINT s", undone, "ROLLBACK TO s", update, "COMMIT")[-1]
            == "COMMIT"
        )
        answers = attempt(c, "r", update, "COMMIT")
        return [f"the repeat should commit, and got {answers}"] * (answers[-1] != "COMMIT")


run(check)
