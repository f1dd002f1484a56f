"""A FULL JOIN now keeps its whole left side in one value if any item there draws, even a one-row batch id.

Steps: stamp a reconciliation of 40,000 prescriptions (4 kB of notes each) with one drawn batch id, and save
only the differences. Then the same on three rows, through a view with a column that is never read.
Expected: both are saved, as in 0.3.0 and 0.4.0. Got: 54000, and 22012 from the unread column.

CONTROL=1 joins the batch id after the FULL JOIN.
"""

import os

import psycopg
from rig import Cluster, run

BATCH = "(SELECT gen_random_uuid() AS batch) b"


def source(table: str) -> str:
    if os.environ.get("CONTROL") == "1":
        return f"{table} r FULL JOIN claim c USING (id) CROSS JOIN {BATCH}"
    return f"{BATCH} CROSS JOIN {table} r FULL JOIN claim c USING (id)"


def check() -> list[str]:
    wrong = []
    with Cluster() as c, c.connect() as db:
        db.execute(
            """CREATE TABLE rx (id int PRIMARY KEY, notes text);
               CREATE TABLE claim (id int PRIMARY KEY); CREATE TABLE report (batch uuid, id int);
               INSERT INTO claim SELECT generate_series(2, 40000);
               CREATE TABLE fill (id int PRIMARY KEY, mg int, days int);
               INSERT INTO fill VALUES (1, 10, 5), (2, 10, 0), (3, 10, 1);
               CREATE VIEW dose AS SELECT id, mg / days AS daily FROM fill"""
        )
        for n in range(0, 40000, 5000):
            db.execute(
                f"INSERT INTO rx SELECT g, repeat('x', 4000) FROM generate_series({n + 1}, {n + 5000}) g"
            )
        for table in ["rx", "dose"]:
            sql = f"INSERT INTO report SELECT batch, id FROM {source(table)} WHERE c.id IS NULL RETURNING id"
            try:
                found = db.execute(sql).fetchall()
            except psycopg.Error as error:
                found = f"{error.sqlstate} {error.diag.message_primary}"
            if found != [(1,)]:
                wrong.append(f"{sql}: {found}")
    return wrong


run(check)
