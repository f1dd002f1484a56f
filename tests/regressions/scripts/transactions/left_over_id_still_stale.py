"""A request fails at a query before its write, so its id stays set. The data is mended. Later transactions of that session that start with
that query get the old error, and after a savepoint read its snapshot. Expected: today's state. CONTROL=1 resets the id.
"""

import os
from contextlib import suppress

import psycopg
from rig import Cluster, run


def check() -> list[str]:
    with Cluster() as c, c.connect() as db, c.connect() as other:
        other.execute("CREATE TABLE stock (n INT); INSERT INTO stock VALUES (0)")
        db.execute("SET daybook.request_id = 'r'")
        with suppress(psycopg.errors.DivisionByZero), db.transaction():
            db.execute("SELECT 90 / n FROM stock")
            db.execute("UPDATE stock SET n = n - 1")
        other.execute("UPDATE stock SET n = 9")
        if os.environ.get("CONTROL") == "1":
            db.execute("RESET daybook.request_id")
        seen = []
        db.execute("BEGIN")
        try:
            with db.transaction():
                seen += db.execute("SELECT 90 / n FROM stock").fetchone()
        except psycopg.Error as error:
            seen.append(error.sqlstate)
        seen += db.execute("SELECT n FROM stock").fetchone()
        db.execute("ROLLBACK")
        return [f"got {seen}, after n = 9 was acknowledged"] * (seen != [10, 9])


run(check)
