"""A second try under a request id sees that a key is free, and then gets 23505 for it.

Steps: look for key 6; insert it in a savepoint, 23505; the connection is lost. Key 6 is deleted. The same statements come again under the id.
Expected (P9, P13, P14): the first try's answers, or 40001. Got: today's empty result, and then the first try's 23505.
CONTROL=1 does not delete the key.
"""

import os

import psycopg
from rig import Cluster, run


def attempt(c: Cluster) -> tuple[int, str]:
    db = c.connect()
    db.execute("BEGIN; SET LOCAL daybook.request_id = 'r'")
    found = db.execute("SELECT k FROM stock WHERE k = 6").rowcount
    try:
        db.execute("SAVEPOINT s")
        db.execute("INSERT INTO stock VALUES (6)")
        return found, "inserted"
    except psycopg.Error as error:
        return found, str(error.sqlstate)
    finally:
        db.close()  # As when the connection is lost


def check() -> list[str]:
    with Cluster() as c, c.connect() as other:
        other.execute("CREATE TABLE stock (k INT PRIMARY KEY); INSERT INTO stock VALUES (6)")
        assert attempt(c) == (1, "23505")
        if os.environ.get("CONTROL") != "1":
            other.execute("DELETE FROM stock")
        return ["one transaction found no key 6, and got 23505 for it"] * (
            attempt(c) == (0, "23505")
        )


run(check)
