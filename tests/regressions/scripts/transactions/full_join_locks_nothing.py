"""`FOR UPDATE` over a `FULL JOIN` is accepted, and locks nothing.

Steps: no fault. A transaction selects a row `FOR UPDATE` through a full join. Another client, with a wait limit of half a
second, updates that row.
Expected: the update waits, and gets YD003. Or the SELECT is refused with 0A000, as in PostgreSQL.
Got: the update commits at once, while the transaction is open.
CONTROL=1 uses a `LEFT JOIN`.
"""

import os

import psycopg
from rig import Cluster, run

JOIN = "LEFT" if os.environ.get("CONTROL") == "1" else "FULL"


def check() -> list[str]:
    with Cluster() as c, c.connect() as holder, c.connect() as other:
        holder.execute(
            "CREATE TABLE stock (id int PRIMARY KEY, on_hand int); INSERT INTO stock VALUES (1, 10)"
        )
        holder.execute(
            "CREATE TABLE counted (id int PRIMARY KEY, found int); INSERT INTO counted VALUES (1, 9)"
        )
        other.execute("SET daybook.wait_limit = '500ms'")
        holder.execute("BEGIN")
        try:
            rows = holder.execute(
                f"SELECT * FROM stock {JOIN} JOIN counted USING (id) FOR UPDATE"
            ).fetchall()
        except psycopg.errors.FeatureNotSupported:
            return []
        try:
            other.execute("UPDATE stock SET on_hand = 3 WHERE id = 1")
        except psycopg.Error as error:
            if error.sqlstate != "YD003":
                raise
            return []
        return [
            f"FOR UPDATE returned {rows}, and another client updated that row while its holder was open"
        ]


run(check)
