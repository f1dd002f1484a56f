"""LOCK TABLE locks nothing after the transaction's own TRUNCATE of a large table.

Steps: a reload does BEGIN; TRUNCATE price; LOCK TABLE price. Another client then inserts a row, and takes the same
lock with NOWAIT. The first fills the table and commits.
Expected: the insert waits (YD003 here) and the second lock gets 55P03, as they do with 10 rows in the table.
Got: with 2,000 rows both succeed at once. The holder commits too, and the other's acknowledged row is gone, where it
would have come after the reload.
CONTROL=1 uses 10 rows.
"""

import os

import psycopg
from rig import Cluster, run

ROWS = 10 if os.environ.get("CONTROL") == "1" else 2000


def succeeds(db: psycopg.Connection, sql: str) -> bool:
    try:
        db.execute(sql)
    except psycopg.DatabaseError as error:
        if error.sqlstate not in ("YD003", "55P03", "40001", "0A000"):
            raise
        db.execute("ROLLBACK")
        return False
    return True


def check() -> list[str]:
    with (
        Cluster() as c,
        c.connect() as holder,
        c.connect(options="-c daybook.wait_limit=1s") as other,
    ):
        holder.execute("CREATE TABLE price (id INT PRIMARY KEY, cents INT)")
        holder.execute(f"INSERT INTO price SELECT g, 100 FROM generate_series(1, {ROWS}) g")
        holder.execute("BEGIN")
        holder.execute("TRUNCATE price")
        if not succeeds(holder, "LOCK TABLE price"):
            return []
        inserted = succeeds(other, "INSERT INTO price VALUES (-1, 7)")
        locked = succeeds(other, "BEGIN; LOCK TABLE price NOWAIT; COMMIT")
        holder.execute("INSERT INTO price VALUES (1, 250)")
        if not succeeds(holder, "COMMIT"):
            return []
        rows = other.execute("SELECT * FROM price").fetchall()
        return [
            f"an INSERT passed the lock, and after the holder's COMMIT the table has {rows}"
        ] * inserted + ["a second session got the same exclusive lock"] * locked


run(check)
