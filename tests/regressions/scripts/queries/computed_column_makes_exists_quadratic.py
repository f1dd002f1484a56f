"""An ordinary NOT EXISTS that took 0.5.0 about 0.2 s no longer ends in 5 s (a regression in speed, from W188's fix).

Two tables have 30,000 rows. `NOT EXISTS` joins a view with `at::date AS day` to another table, and matches on
that column.
Expected: an anti-join by hash. Got: the statement's timeout.
CONTROL=1 gives the view the bare column.
"""

import os
import time

import psycopg
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"
DAY = "at" if CONTROL else "at::date"
SCHEMA = f"""CREATE TABLE shop (id int PRIMARY KEY); INSERT INTO shop SELECT generate_series(0, 99);
CREATE TABLE rx (id int PRIMARY KEY, day date, shop int); CREATE TABLE fill (id int PRIMARY KEY, at timestamp, shop int);
INSERT INTO rx SELECT g, date '2000-01-01' + g, g % 100 FROM generate_series(1, 30000) g; INSERT INTO fill SELECT * FROM rx;
CREATE VIEW fills AS SELECT id, shop, {DAY} AS day FROM fill"""
QUERY = """SELECT count(*) FROM rx WHERE NOT EXISTS
(SELECT FROM shop s JOIN fills f ON f.shop = s.id WHERE f.day = rx.day)"""


def ask(db: psycopg.Connection, sql: str) -> object:
    """The last rows that `sql` gives, or its error."""
    try:
        cursor, rows = db.execute(sql, prepare=False), None
        while True:
            rows = cursor.fetchall() if cursor.description else rows
            if not cursor.nextset():
                return rows
    except psycopg.DatabaseError as error:
        return f"{error.sqlstate}: {error.diag.message_primary}"


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        db.execute(SCHEMA)
        db.execute("SET statement_timeout = '5s'")
        began = time.monotonic()
        got = ask(db, QUERY)
        print(f"{time.monotonic() - began:.2f} s")
        return [f"expected a count in well under a second, got {got}"] * (got != [(0,)])


run(check)
