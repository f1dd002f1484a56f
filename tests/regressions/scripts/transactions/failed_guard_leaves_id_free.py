"""A request is refused by a query before its first write, and a try under the same id commits afterwards.

Steps: a transaction checks the stock with a query that fails at zero, and then dispenses. Its first try is held up before
COMMIT. The stock runs out, and the second try, under the same request id, gets 22012. The stock is refilled, and the first
try's COMMIT arrives.
Expected: 22012 is the request's outcome, and nothing is dispensed. "An error and a no-op are recorded as outcomes too, so
that a stalled first try cannot commit later." The manual's list of exceptions does not have this case.
Got: the first try commits, after the client's last answer was that nothing was written.

CONTROL=1 puts the check after the write.
"""

import contextlib
import os

import psycopg
from rig import Cluster, run

GUARD, WRITE = "SELECT 1 / on_hand FROM stock WHERE id = 1", "INSERT INTO dispensing VALUES (1)"
BODY = f"{WRITE}; {GUARD}" if os.environ.get("CONTROL") == "1" else f"{GUARD}; {WRITE}"
REQUEST = f"BEGIN; SET LOCAL daybook.request_id = 'fill-1'; {BODY}"


def check() -> list[str]:
    with Cluster() as c, c.connect() as admin, c.connect() as first, c.connect() as second:
        admin.execute(
            "CREATE TABLE stock (id INT PRIMARY KEY, on_hand INT); INSERT INTO stock VALUES (1, 1)"
        )
        admin.execute("CREATE TABLE dispensing (rx INT)")
        first.execute(REQUEST)
        admin.execute("UPDATE stock SET on_hand = 0")
        try:
            second.execute(f"{REQUEST}; COMMIT")
            raise AssertionError("the second try was not refused")
        except psycopg.errors.DivisionByZero:
            second.execute("ROLLBACK")
        admin.execute("UPDATE stock SET on_hand = 1")
        with contextlib.suppress(psycopg.DatabaseError):
            first.execute("COMMIT")
        [(saved,)] = admin.execute("SELECT count(*) FROM dispensing")
        return ["the request's last answer was 22012, and its earlier try committed after that"] * (
            saved != 0
        )


run(check)
