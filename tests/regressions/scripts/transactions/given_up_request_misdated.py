"""A request that ends with ROLLBACK after an error in a savepoint is recorded, unchecked, at a later position.

Its repeat is then given the old rows with that position, and the read log says that it read that position.

Steps: under a request id, read a row (10), write, and fail in a savepoint. Another client sets the row to 20. ROLLBACK.
Repeat the request, which is given 10.
Expected (P95, P85): daybook.position, and the position in the repeat's record, are positions at which the row is 10.
With CONTROL=1 there is no savepoint, so the error is recorded at once, and checked.
"""

import os
import time

import psycopg
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"
READ = "SELECT quantity FROM rx WHERE id = 1"


def check() -> list[str]:
    with Cluster() as c:
        other = c.connect()
        other.execute(
            "CREATE TABLE rx (id int PRIMARY KEY, quantity int); INSERT INTO rx VALUES (1, 10)"
        )
        other.execute("CREATE TABLE fills (id int PRIMARY KEY); INSERT INTO fills VALUES (1)")

        def attempt(before_rollback: str) -> tuple[int, int, int]:
            db = c.connect()
            db.execute("BEGIN; SET LOCAL daybook.request_id = 'r1'")
            [(quantity,)] = db.execute(READ)
            position = int(db.info.parameter_status("daybook.position") or 0)
            if not CONTROL:
                db.execute("SAVEPOINT s")
            try:
                db.execute("INSERT INTO fills VALUES (1)")
                raise AssertionError("expected 23505")
            except psycopg.errors.UniqueViolation:
                other.execute(before_rollback)
                db.execute("ROLLBACK")
            return quantity, position, db.info.backend_pid

        attempt("UPDATE rx SET quantity = 20")
        quantity, position, session = attempt("SELECT 1")
        time.sleep(1)
        sql = "SELECT position FROM daybook.reads WHERE kind = 'read' AND session = %s AND statement LIKE '%%FROM rx%%'"
        claims = [("daybook.position", position)] if position else []
        claims += [("its record in daybook.reads", at) for (at,) in other.execute(sql, [session])]
        assert claims, "the repeat has no position"
        wrong = []
        for who, at in claims:
            [(true,)] = other.execute(f"SELECT quantity FROM rx AS OF POSITION {at} WHERE id = 1")
            if true != quantity:
                wrong.append(
                    f"the repeat was given {quantity}; {who} says position {at}, where the row is {true}"
                )
        return wrong


run(check)
