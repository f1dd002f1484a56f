"""Work in parts that updates an added primary key changes rows twice or more, and reports success.

Steps: no fault, and no other writer. A table of 1,000 rows gets its key from ALTER TABLE, as every table of a dump does.
`UPDATE t SET id = id + 10000, times = times + 1` runs in parts. The second case changes the source of a generated key.
Expected: 0A000 and no change, or each row changed once (P172, P173, P192).
Got: a count of 1,768, and 768 rows with `id + 20000`.
CONTROL=1 declares the key in CREATE TABLE.
"""

import os

import psycopg
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"
CASES = [("id int", "id"), ("n int, id int GENERATED ALWAYS AS (n * 2) STORED", "n")]


def check() -> list[str]:
    wrong = []
    with Cluster() as c, c.connect() as db:
        for columns, moved in CASES[:1] if CONTROL else CASES:
            db.execute(f"""DROP TABLE IF EXISTS t;
                CREATE TABLE t ({columns} {"PRIMARY KEY" * CONTROL}, times int DEFAULT 0);
                INSERT INTO t ({moved}) SELECT generate_series(1, 1000)""")
            if not CONTROL:
                db.execute("ALTER TABLE t ADD PRIMARY KEY (id)")
            statement = f"UPDATE t SET {moved} = {moved} + 10000, times = times + 1"
            try:
                [(count,)] = db.execute(f"CALL daybook.in_parts('{moved}', $${statement}$$)")
            except psycopg.errors.FeatureNotSupported:
                count = 0
            times = db.execute("SELECT times, count(*) FROM t GROUP BY 1 ORDER BY 1").fetchall()
            if (count, times) not in [(0, [(0, 1000)]), (1000, [(1, 1000)])]:
                wrong.append(f"{statement}: expected 0A000 or each row once; got {count}, {times}")
    return wrong


run(check)
