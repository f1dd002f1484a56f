"""A request fails at a query before its write, so its id stays set. Every later plain BEGIN of that session that starts with the
same lookup reads the failure's snapshot, of every table, and its COMMIT gets 22023. CONTROL=1 resets the id.
"""

import os
from contextlib import suppress

import psycopg
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"


def check() -> list[str]:
    with Cluster() as c, c.connect() as db, c.connect() as other:
        other.execute(
            "CREATE TABLE stock (n INT); INSERT INTO stock VALUES (0); CREATE TABLE notes (k INT)"
        )
        db.execute("SET daybook.request_id = 'r'")
        with suppress(psycopg.errors.DivisionByZero), db.transaction():
            db.execute("SELECT n FROM stock")
            db.execute("SELECT 1 / n FROM stock")
            db.execute("UPDATE stock SET n = n - 1")
        other.execute("UPDATE stock SET n = 9; INSERT INTO notes VALUES (1)")
        if CONTROL:
            db.execute("RESET daybook.request_id")
        wrong = []
        for reader in range(3):
            seen = []
            try:
                with db.transaction():
                    seen += db.execute("SELECT n FROM stock").fetchone()
                    seen += db.execute("SELECT count(*) FROM notes").fetchone()
            except psycopg.Error as error:
                seen.append(error.sqlstate)
            if seen[:2] not in ([9, 1], ["22023"]):
                wrong.append(f"reader {reader} got {seen}, after [9, 1] was acknowledged")
        return wrong


run(check)
