"""A join on a whole column of keys that fail ends with their error, and makes no cross product.

Steps: two tables have 50,000 rows. Join them by a cast that fails in every row, below a sort or a group.
Expected: 22P02, or 54000 with that error as its detail, long before the timeout.
It guards W188's fix, which lets such rows go on. CONTROL=1 has 100 rows.
"""

import os

import psycopg
from rig import Cluster, run

ROWS = 100 if os.environ.get("CONTROL") == "1" else 50_000
QUERIES = [
    "SELECT * FROM rx JOIN fill ON fill.id = code::int ORDER BY qty LIMIT 3",
    "SELECT qty, count(*) FROM rx JOIN fill ON fill.id = code::int GROUP BY 1",
    "SELECT id FROM rx ORDER BY (SELECT qty FROM fill WHERE id = code::int ORDER BY qty LIMIT 1)",
]


def check() -> list[str]:
    wrong = []
    with Cluster() as c, c.connect() as db:
        db.execute(f"""CREATE TABLE rx (id INT PRIMARY KEY, code TEXT);
            CREATE TABLE fill (id INT PRIMARY KEY, qty INT);
            INSERT INTO rx SELECT n, 'w' || n FROM generate_series(1, {ROWS}) n;
            INSERT INTO fill SELECT id, id % 7 FROM rx""")
        db.execute("SET statement_timeout = '90s'")
        for query in QUERIES:
            try:
                wrong.append(f"{query} gave {len(db.execute(query).fetchall())} rows")
            except psycopg.DatabaseError as error:
                is_refusal = error.sqlstate == "54000" and (
                    error.diag.message_detail or ""
                ).startswith("invalid input syntax for type integer")
                if not (
                    error.sqlstate == "22P02" or is_refusal and os.environ.get("CONTROL") != "1"
                ):
                    wrong.append(f"{query} got {error.sqlstate}")
    return wrong


run(check)
