"""Two calls of gen_random_uuid() store one value, and one call is sorted by another value than it stores.

Promise: P207, queries follow PostgreSQL 15. The manual lists no such difference.
Steps: INSERT ... SELECT has two calls, as keys of GROUP BY, or inside equal aggregates or windows.
  Another draws a ticket for each of 1,000 rows, and keeps the five least by ORDER BY ticket LIMIT 5.
Expected: two different values in each row, and five tickets that start with 0, as in PostgreSQL.
Got: the same value twice, and any five tickets.
CONTROL=1 draws the values in a subquery.
"""

import os

import psycopg
from rig import Cluster, run

if os.environ.get("CONTROL") == "1":
    A, B, ROWS = (
        "u",
        "v",
        "(SELECT *, gen_random_uuid()::text u, gen_random_uuid()::text v FROM t) t",
    )
else:
    A, B, ROWS = "gen_random_uuid()::text", "gen_random_uuid()::text", "t"
CASES = {
    f"SELECT {A}, {B} FROM {ROWS} GROUP BY 1, 2": "a <> b",
    f"SELECT min({A}), min({B}) FROM {ROWS} GROUP BY shop": "a <> b",
    f"SELECT min({A}) OVER w, min({B}) OVER w FROM {ROWS} WINDOW w AS (PARTITION BY shop)": "a <> b",
    f"SELECT {A} AS ticket, id::text FROM {ROWS} ORDER BY ticket LIMIT 5": "a < '1'",
}


def check() -> list[str]:
    wrong = []
    with Cluster() as c, c.connect() as db:
        db.execute("CREATE TABLE t (id INT PRIMARY KEY, shop INT)")
        db.execute("CREATE TABLE drawn (a TEXT, b TEXT)")
        db.execute("INSERT INTO t SELECT n, n % 3 FROM generate_series(1, 1000) n")
        for query, test in CASES.items():
            db.execute("DELETE FROM drawn")
            try:
                db.execute(f"INSERT INTO drawn {query}")
            except psycopg.errors.FeatureNotSupported:
                continue
            if got := db.execute(f"SELECT * FROM drawn WHERE NOT ({test})").fetchall():
                wrong.append(f"expected {test} in every row, got {got[0]}: {query}")
    return wrong


run(check)
