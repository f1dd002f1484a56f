"""A receipt of two positions signs another table's rows.

Steps: the path is `old, public`, and each has a table `rx`. Schema `old` is dropped between the positions.
Expected: the rows of old.rx, or 0A000 as the query gets, and then those rows by the whole name. Got: those of public.rx.
CONTROL=1 drops only the table.
"""

import os

import psycopg
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"
STEPS = [
    """CREATE SCHEMA old; CREATE TABLE old.rx (home TEXT); INSERT INTO old.rx VALUES ('old');
    CREATE TABLE rx (home TEXT); INSERT INTO rx VALUES ('public')""",
    "DROP TABLE old.rx" if CONTROL else "DROP SCHEMA old CASCADE",
]
RECEIPT = "SELECT daybook.receipt(%s, '{}', NULL)::jsonb -> 'answer' -> 'rows'"


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        found, clauses = [], []
        for script in STEPS:
            db.execute(script.encode())
            [(position,)] = db.execute("SHOW daybook.position")
            clauses.append(f"AS OF POSITION {position}")
        early, late = clauses
        db.execute("SET search_path = old, public")
        query = f"SELECT x.home FROM {{}} {early} x, public.rx {late}"
        try:
            [(rows,)] = db.execute(RECEIPT, [query.format("rx")])
        except psycopg.errors.FeatureNotSupported:
            [(rows,)] = db.execute(RECEIPT, [query.format("old.rx")])
        if rows != [["old"]]:
            found.append(f"the receipt has {rows}")
        return found


run(check)
