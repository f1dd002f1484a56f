"""A transaction that holds a lock never waits for reports, nor does a cursor that it opened before.

Steps: declare a cursor for a long report, fill its role's seats, lock a row, and fetch the rest.
Expected: the rows. The fetch waited for a seat, and so every writer of that row waited for the reports too.

CONTROL=1 takes the lock first.
"""

import os

import psycopg
from rig import Cluster, run, wait_for
from seats import LONG_REPORT, seats_taken

ROWS = 300_000
DECLARE = f"DECLARE k CURSOR FOR SELECT n, {LONG_REPORT} FROM generate_series(1, {ROWS}) n"
LOCK = "SELECT FROM fill WHERE id = 1 FOR UPDATE"


def check() -> list[str]:
    with Cluster() as c, c.connect() as admin:
        admin.execute("CREATE TABLE fill (id INT PRIMARY KEY); INSERT INTO fill VALUES (1)")
        admin.execute("CREATE ROLE clerk LOGIN PASSWORD 'pw'; GRANT ALL ON fill TO clerk")
        db = c.connect(user="clerk", password="pw")
        db.execute("BEGIN; SET LOCAL statement_timeout = '30s'")
        if os.environ.get("CONTROL") == "1":
            db.execute(LOCK)
        db.execute(DECLARE.encode())
        running = "SELECT FROM pg_stat_activity WHERE usename = 'clerk' AND rows_processed > 0"
        wait_for("the cursor to let go", lambda: not admin.execute(running).rowcount)
        with seats_taken(c, "clerk", "pw"):
            db.execute(LOCK)
            try:
                count = len(db.execute("FETCH ALL k").fetchall())
            except psycopg.errors.QueryCanceled:
                return ["a fetch waited 30 s for other reports while its transaction held a lock"]
            return [] if count == ROWS else [f"the cursor gave {count} rows"]


run(check)
