"""An INSERT from the past puts one column's values into another, if they pass through an expression or an alias.

Steps: a prescription has 30 tablets and 2 refills. `quantity` is dropped and added again, which moves it to the end. The old
row is copied back by place, to the table, to a copy of today's, and to a copy with one more column.
Expected: 0A000, and the right values once the columns are named on both sides.
Got: 2 tablets and 30 refills.
CONTROL=1 moves no column.
"""

import os

import psycopg
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"
QUERIES = [
    "SELECT id, coalesce(quantity, 0), coalesce(refills, 0) FROM rx {then}",
    "SELECT id, max(quantity), max(refills) FROM rx {then} GROUP BY id",
    "SELECT * FROM short {then}",
    "SELECT * FROM rx {then} r (a, b, c)",
    "SELECT 0, 0, 0 WHERE false UNION ALL SELECT * FROM rx {then}",
]
NAMED = "(id, quantity, refills) SELECT id, coalesce(quantity, 0), refills + 0 FROM rx {then}"


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        db.execute("""CREATE TABLE rx (id INT, quantity INT, refills INT); INSERT INTO rx VALUES (1, 30, 2);
            CREATE VIEW short AS SELECT id, quantity AS q, refills AS r FROM rx""")
        then = f"AS OF POSITION {db.info.parameter_status('daybook.position')}"
        if not CONTROL:
            db.execute("DROP VIEW short; ALTER TABLE rx DROP quantity, ADD quantity INT")
        order = "quantity INT, refills INT" if CONTROL else "refills INT, quantity INT"
        db.execute(f"CREATE TABLE rx_copy (id INT, {order})")
        db.execute(f"CREATE TABLE rx_noted (id INT, {order}, note TEXT)")
        wrong = []
        for target in "rx", "rx_copy", "rx_noted":
            for query in [*QUERIES, NAMED]:
                sql = f"INSERT INTO {target} {query.format(then=then)} RETURNING quantity, refills"
                try:
                    got = db.execute(sql).fetchall()
                    wrong += [f"{sql} saved {got}"] * (got != [(30, 2)])
                except psycopg.NotSupportedError as error:
                    wrong += [f"{sql}: {error}"] * (CONTROL or query == NAMED)
        return wrong


run(check)
