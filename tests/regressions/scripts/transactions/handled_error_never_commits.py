"""Under a request id, a transaction that reads its position and handles an error gets 40001 on every try.

Expected: it commits, as in 0.3.0. Nobody else writes, and daybook.applied and daybook.log are no reads of a transaction.
CONTROL=1 leaves out the error.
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
    with Cluster() as c, c.connect() as db:
        db.execute("CREATE TABLE t (k INT PRIMARY KEY); INSERT INTO t VALUES (1)")
        queries = [
            "SELECT position, hash FROM daybook.applied",
            "SELECT max(position) FROM daybook.log",
        ]
        for number, query in enumerate(queries):
            handled = [
                "SAVEPOINT s",
                f"INSERT INTO t VALUES ({0 if CONTROL else 1})",
                "ROLLBACK TO s",
            ]
            request = [query, *handled, f"INSERT INTO t VALUES ({10 + number})", "COMMIT"]
            ends = [attempt(c, f"r{number}", *request)[-1] for _ in range(5)]
            if "COMMIT" not in ends:
                wrong.append(f"with `{query}`, five tries on an idle cluster ended in {ends}")
    return wrong


run(check)
