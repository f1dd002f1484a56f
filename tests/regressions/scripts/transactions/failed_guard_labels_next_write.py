"""A request fails at a query before its write. Its id and reason came from a plain SET.

Expected: the session's next, unrelated write gets 55000 until both are reset. It then has neither, and the request has not succeeded.
CONTROL=1 puts the write before the query that fails.
"""

import os
from contextlib import suppress

import psycopg
from rig import Cluster, run
from tries import answer, differs

CONTROL = os.environ.get("CONTROL") == "1"
STEPS = [
    "SELECT 1 / on_hand FROM stock WHERE id = 1",
    "UPDATE stock SET on_hand = on_hand - 1 WHERE id = 1",
]


def check() -> list[str]:
    wrong = []
    with Cluster() as c, c.connect() as db, c.connect() as auditor:
        db.execute(
            "CREATE TABLE stock (id int PRIMARY KEY, on_hand int); INSERT INTO stock VALUES (1, 0), (2, 0)"
        )
        db.execute("SET daybook.request_id = 'dispense-1'; SET daybook.reason = 'dispensed to Ann'")
        steps = [STEPS[1], "SELECT 1 / (on_hand + 1) FROM stock WHERE id = 1"] if CONTROL else STEPS
        with suppress(psycopg.errors.DivisionByZero):
            db.execute("; ".join(steps))
        succeeded = lambda: auditor.execute(
            "SELECT daybook.request_succeeded('dispense-1')"
        ).fetchone()[0]
        before = succeeded()
        assert not before
        unrelated = "UPDATE stock SET on_hand = 50 WHERE id = 2"
        wrong += differs("before RESET", answer(db, unrelated), "55000")
        db.execute("RESET daybook.request_id; RESET daybook.reason")
        db.execute(unrelated)
        [(reason,)] = auditor.execute("SELECT _reason FROM stock WHERE id = 2")
        if reason:
            wrong.append(f"the unrelated write has the reason {reason!r}")
        if succeeded():
            wrong.append(
                f"the request wrote nothing, but request_succeeded went from {before} to True"
            )
    return wrong


run(check)
