"""After YD003, which says "retry", every retry of the request gets YD003, for 30 days.

P98: a transient error leaves the id free. P55: without faults, no request gets YD003.

A client pipelines its whole request, with a Sync after each statement, so that it can go on past
an error in its savepoint. The first statement waits too long for a lock, and gets YD003. So
SAVEPOINT gets 25P02, and ROLLBACK TO gets 3B001. The lock is then let go.
Expected: the next try commits.
Got: the 3B001 has failed the request, and each try is given the stored YD003.

CONTROL=1 has the first try send ROLLBACK straight after its YD003.
"""

import os

import psycopg
from rig import Cluster, run

REQUEST = [
    "BEGIN",
    "SET LOCAL daybook.request_id = 'order-17'",
    "SELECT on_hand FROM stock WHERE id = 1 FOR UPDATE",
    "SAVEPOINT trial",
    "UPDATE stock SET on_hand = on_hand - 100 WHERE id = 1",
    "ROLLBACK TO trial",
    "UPDATE stock SET on_hand = on_hand - 1 WHERE id = 1",
    "COMMIT",
]


def errors(db: psycopg.Connection, statements: list[str]) -> list[str | None]:
    """Sends every statement whatever the earlier ones got, as a pipeline does."""
    codes = []
    for statement in statements:
        try:
            db.execute(statement, prepare=False)
        except psycopg.Error as error:
            codes.append(error.sqlstate)
    return codes


def check() -> list[str]:
    with Cluster() as c, c.connect() as db, c.connect() as other:
        db.execute("""CREATE TABLE stock (id INT PRIMARY KEY, on_hand INT);
                      INSERT INTO stock VALUES (1, 42)""")
        other.execute("BEGIN; LOCK TABLE stock")
        db.execute("SET daybook.wait_limit = '1s'")
        first = [*REQUEST[:3], "ROLLBACK"] if os.environ.get("CONTROL") == "1" else REQUEST
        assert errors(db, first)[0] == "YD003"
        other.execute("ROLLBACK")
        db.execute("RESET daybook.wait_limit")
        for _ in range(5):
            if not (codes := errors(db, REQUEST)):
                return []
    return [f"with the lock gone, the fifth retry still got {codes[0]}"]


run(check)
