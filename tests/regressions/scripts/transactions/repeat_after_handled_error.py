"""The repeat of a committed transaction is refused as "different statements" if its first try handled a timeout.

Steps: a transaction with a request id tries something inside a savepoint: a row lock that someone else holds, or a
query under a statement_timeout. It gets 55P03, YD003 or 57014, returns to the savepoint, writes instead, and commits.
As after a lost reply, the same code runs again on a new connection, and sends the very same statements.

Expected (P14): the repeat gets the first results and position.
Got: 22023, "request id was used for different statements", at the statement that had failed. The application
does not expect that error, so it reports a failure for a write that is saved. Nothing is written twice.

CONTROL=1 lets the statement fail with a division by zero instead.
"""

import os
from typing import Any

import psycopg
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"
HANDLED = ("55P03", "YD003", "57014", "22012")


def dispense(db: psycopg.Connection[Any], request: str, setting: str, attempt: str) -> str:
    """Gives the position, or the error that it did not expect."""
    db.execute("BEGIN")
    db.execute(f"SET LOCAL daybook.request_id = '{request}'; SET LOCAL {setting}".encode())
    db.execute("SAVEPOINT s")
    try:
        db.execute(attempt.encode())
    except psycopg.Error as error:
        if error.sqlstate not in HANDLED:
            db.execute("ROLLBACK")
            return f"{error.sqlstate}: {error.diag.message_primary}"
        db.execute("ROLLBACK TO s")
    db.execute("SET LOCAL statement_timeout = 0; SET LOCAL daybook.wait_limit = '20s'")
    db.execute("INSERT INTO waiting VALUES (1)")
    db.execute("COMMIT")
    return f"position {db.info.parameter_status('daybook.position')}"


def check() -> list[str]:
    wrong = []
    with Cluster(logs=3, projections=2) as c, c.connect() as holder:
        holder.execute("CREATE TABLE stock (id INT PRIMARY KEY); CREATE TABLE waiting (id INT)")
        holder.execute("INSERT INTO stock VALUES (1)")
        holder.execute("BEGIN; LOCK TABLE stock")
        cases = {
            "NOWAIT": (
                "statement_timeout = 0",
                "SELECT * FROM stock WHERE id = 1 FOR UPDATE NOWAIT",
            ),
            "the wait limit": (
                "daybook.wait_limit = '2s'",
                "SELECT * FROM stock WHERE id = 1 FOR UPDATE",
            ),
            "a timeout": ("statement_timeout = '1s'", "SELECT pg_sleep(5)"),
        }
        for case, (setting, attempt) in cases.items():
            attempt = "SELECT id / 0 FROM stock" if CONTROL else attempt
            first, again = (
                dispense(c.connect(node), case, setting, attempt) for node in c.projections
            )
            assert first.startswith("position"), first
            if again != first:
                wrong.append(
                    f"{case}: the first try got {first}, and the same statements then got {again}"
                )
        assert holder.execute("ROLLBACK") and holder.execute(
            "SELECT count(*) FROM waiting"
        ).fetchall() == [(3,)]
    return wrong


run(check)
