"""Work in parts takes one key twice, if the table's primary key came from ALTER TABLE, as every key of a dump does.

Steps: no fault. `UPDATE fills SET dose = dose * 1000` runs in parts over keys 1 to 1,000, and stops at a bad row, 600.
Key 100 has been converted. A client saves that row again, by DELETE and INSERT, with its converted dose. It also inserts
key 0, which is behind the work too. The bad row is corrected, and the call is sent again.
Expected: keys 0 and 100 keep 1000, and the count is 1,000 (P172; bulk-work.md: "Only 900 is taken").
Got: both have 1000000, and the count is 1,002. A copy in parts to a table with no key gets key 100 twice.
CONTROL=1 declares the key in CREATE TABLE.
"""

import os

import psycopg
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"
CASES = [
    ("UPDATE fills SET dose = dose * 1000 / days", "SELECT id, dose FROM fills WHERE dose <> 1000"),
    (
        "INSERT INTO billed SELECT id, dose / days FROM fills",
        "SELECT id, count(*) FROM billed GROUP BY id HAVING count(*) > 1",
    ),
]


def check() -> list[str]:
    wrong = []
    with Cluster() as c, c.connect() as db:
        for name, (statement, faulty) in enumerate(CASES):
            db.execute(f"""DROP TABLE IF EXISTS fills, billed;
                CREATE TABLE billed (id int, dose int);
                CREATE TABLE fills (id int {"PRIMARY KEY" * CONTROL}, dose int, days int);
                INSERT INTO fills SELECT n, 1, (n <> 600)::int FROM generate_series(1, 1000) n""")
            if not CONTROL:
                db.execute("ALTER TABLE fills ADD PRIMARY KEY (id)")
            call = f"CALL daybook.in_parts('work {name}', $${statement}$$)"
            try:
                db.execute(call)
                raise AssertionError("the work did not stop")
            except psycopg.errors.StatementCompletionUnknown:
                pass
            db.execute("""DELETE FROM fills WHERE id = 100;
                INSERT INTO fills VALUES (100, 1000, 1), (0, 1000, 1);
                UPDATE fills SET days = 1 WHERE id = 600""")
            [(count,)] = db.execute(call)
            rows = db.execute(faulty).fetchall()
            if (count, rows) != (1000, []):
                wrong.append(f"{statement}: expected 1000 keys, each once; got {count}, and {rows}")
    return wrong


run(check)
