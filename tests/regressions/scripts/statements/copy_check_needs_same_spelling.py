"""A client learns a table's types from a prepared query, a column is widened, and it sends a binary COPY of the same columns.
One of the two lists the columns, and the other does not. Expected: 60 is saved, or 0A000. CONTROL=1 spells both alike.
"""

import contextlib
import os

import psycopg
from rig import Cluster, run

CASES = [("id, dose", ""), ("*", "(id, dose)"), ("dose, id", "(id, dose)")]
if os.environ.get("CONTROL") == "1":
    CASES = [("id, dose", "(id, dose)"), ("*", "")]


def check() -> list[str]:
    wrong = []
    with Cluster() as c, c.connect() as admin:
        for n, (asked, listed) in enumerate(CASES):
            admin.execute(f"CREATE TABLE t{n} (id int PRIMARY KEY, dose bigint)")
            db, query = c.connect(), f"SELECT {asked} FROM t{n}"
            db.pgconn.prepare(b"types", query.encode())
            told = db.pgconn.describe_prepared(b"types")
            types = {told.fname(place): told.ftype(place) for place in range(2)}
            admin.execute(f"ALTER TABLE t{n} ALTER dose TYPE numeric")
            sql = f"COPY t{n} {listed} FROM STDIN (FORMAT binary)"
            with contextlib.suppress(psycopg.NotSupportedError), db.cursor().copy(sql) as copy:
                copy.set_types([types[b"id"], types[b"dose"]])
                copy.write_row((1, 60))
            saved = admin.execute(f"SELECT dose::float8 FROM t{n}").fetchall()
            if saved not in ([], [(60,)]):
                wrong.append(f"{query}; {sql}: sent 60, and the table has {saved}")
    return wrong


run(check)
