"""Arithmetic in an outer join's ON forces a cross product of other tables (a regression in speed, from W188's fix).

Four tables are joined by their keys, and two have 30,000 rows. One is listed before the table that links it
to the rest.
Expected: under half a second, as on 0.5.0. Got: the statement's timeout.
CONTROL=1 leaves out the multiplication.
"""

import os
import time

import psycopg
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"
TEST = "s.id > 0" if CONTROL else "s.id * 2 > 0"
SCHEMA = """CREATE TABLE shop (id int PRIMARY KEY); INSERT INTO shop SELECT generate_series(0, 99);
CREATE TABLE rx (id int PRIMARY KEY, day date, shop int); CREATE TABLE fill (id int PRIMARY KEY, at timestamp, shop int);
INSERT INTO rx SELECT g, date '2000-01-01' + g, g % 100 FROM generate_series(1, 30000) g; INSERT INTO fill SELECT * FROM rx"""
QUERY = f"""SELECT count(*) FROM rx LEFT JOIN shop s ON s.id = rx.shop AND {TEST}, fill f, rx model
WHERE model.id = coalesce(s.id, 0) AND f.id = model.id"""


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
        return [f"expected a count in well under a second, got {got}"] * (got != [(29700,)])


run(check)
