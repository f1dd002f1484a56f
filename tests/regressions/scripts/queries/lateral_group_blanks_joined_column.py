"""A join silently shows NULL for a NOT NULL column, if a LATERAL subquery groups by that column.

Promise: P207, queries follow PostgreSQL 15. P208, no answer depends on the plan.
Steps: each drug is joined to its fills, grouped by shop. The subquery also has the drug's price in its
  GROUP BY, and names nothing else of the drug. The tables are large enough for a merge join.
Expected: the outer column is one value for each run of the subquery, so it changes no group.
Got: only each drug's first row has its price. The total is a third of the true one, and
  INSERT ... SELECT stores the NULLs.
CONTROL=1 leaves the price out of GROUP BY.
"""

import os

import psycopg
from rig import Cluster, run

KEYS = "drug, shop" if os.environ.get("CONTROL") == "1" else "drug, shop, d.price"
JOIN = f"drugs d JOIN LATERAL (SELECT drug, shop, sum(qty) AS qty FROM fills GROUP BY {KEYS}) f ON f.drug = d.id"
EXPECTED = (9000, 9000, sum(10 * (n // 3 + 1) for n in range(9000)))


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        db.execute("CREATE TABLE drugs (id INT PRIMARY KEY, price INT NOT NULL)")
        db.execute("CREATE TABLE fills (id INT PRIMARY KEY, drug INT, shop INT, qty INT)")
        db.execute("INSERT INTO drugs SELECT n, n * 10 FROM generate_series(1, 30000) n")
        db.execute(
            "INSERT INTO fills SELECT n, n / 3 + 1, n % 3, 1 FROM generate_series(0, 8999) n"
        )
        db.execute("CREATE TABLE saved (drug INT, price INT, shop INT, qty INT)")
        try:
            db.execute(f"INSERT INTO saved SELECT d.id, price, shop, qty FROM {JOIN}")
        except psycopg.errors.FeatureNotSupported:
            return []
        wrong = []
        for name, source in (("the query", JOIN), ("the stored copy", "saved")):
            got = db.execute(
                f"SELECT count(*), count(price), sum(price * qty) FROM {source}"
            ).fetchone()
            if got != EXPECTED:
                wrong.append(f"{name}: expected rows, prices and a total of {EXPECTED}, got {got}")
        return wrong


run(check)
