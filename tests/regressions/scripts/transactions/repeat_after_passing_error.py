"""A repeat under a request id gets 22023, if the first try caught a passing error in a savepoint.

Steps: no fault. A transaction with a request id tries `FOR UPDATE NOWAIT` in a savepoint, gets 55P03, returns to the
savepoint, inserts a row and commits. The client sends the very same statements again, as after a lost reply. Then the same with
a statement timeout.
Expected: the repeat gets the first results and the first position.
Got: 22023, "was used for different statements".
CONTROL=1 has a division by zero in the savepoint instead.
"""

import os

import psycopg
from rig import Cluster, run

STEPS = ["SELECT * FROM stock WHERE id = 1 FOR UPDATE NOWAIT", "SELECT pg_sleep(2)"]
if os.environ.get("CONTROL") == "1":
    STEPS = ["SELECT 1 / (on_hand - 10) FROM stock"]


def order(db: psycopg.Connection, request_id: str, step: str) -> tuple[str | None, str | None]:
    """What the optional step gave, and the position."""
    caught = None
    with db.transaction():
        db.execute("SELECT set_config('daybook.request_id', %s, true)", [request_id])
        db.execute("SET LOCAL statement_timeout = '500ms'")
        try:
            with db.transaction():
                db.execute(step)
        except (
            psycopg.errors.LockNotAvailable,
            psycopg.errors.QueryCanceled,
            psycopg.errors.DivisionByZero,
        ) as error:
            caught = error.sqlstate
        db.execute("INSERT INTO back_order VALUES (%s)", [request_id])
    return caught, db.info.parameter_status("daybook.position")


def check() -> list[str]:
    wrong = []
    with Cluster() as c, c.connect() as db, c.connect() as holder:
        db.execute(
            "CREATE TABLE stock (id int PRIMARY KEY, on_hand int); INSERT INTO stock VALUES (1, 10)"
        )
        db.execute("CREATE TABLE back_order (request text)")
        holder.execute("BEGIN")
        holder.execute("SELECT * FROM stock FOR UPDATE")
        for number, step in enumerate(STEPS):
            first = order(db, f"order-{number}", step)
            if first[0] is None:
                raise RuntimeError(f"{step} did not fail")
            try:
                if (again := order(db, f"order-{number}", step)) != first:
                    wrong.append(f"the first try gave {first}, and its repeat {again}")
            except psycopg.errors.InvalidParameterValue as error:
                wrong.append(
                    f"the first try caught {first[0]} and committed, and its repeat got 22023: {error.diag.message_primary}"
                )
    return wrong


run(check)
