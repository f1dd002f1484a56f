"""An INSERT that has been answered saves its values in other columns, if a column is dropped before COMMIT.

Steps: a table has (id, old_code, morning_mg, evening_mg). Inside BEGIN, which is psycopg's default, a client inserts
(1, 900, 5) with no list of columns, and is answered. Another session drops old_code. The first commits. Then the same
with `INSERT ... SELECT *` from another table.
Expected: the values stay in the columns that they were accepted for, as in PostgreSQL, or COMMIT gets 40001.
Got: COMMIT succeeds, and the morning dose is 900 and the evening dose 5.
CONTROL=1 drops the column after COMMIT.
"""

import os

import psycopg
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"


def case(c: Cluster, table: str, insert: str, alter: str) -> list[str]:
    with c.connect() as writer, c.connect() as owner:
        writer.execute("BEGIN")
        assert writer.execute(insert).rowcount == 1
        if not CONTROL:
            owner.execute(alter)
        try:
            writer.execute("COMMIT")
        except psycopg.errors.SerializationFailure:
            return []
        if CONTROL:
            owner.execute(alter)
        got = owner.execute(f"SELECT morning_mg, evening_mg FROM {table}").fetchall()
        return [f"{insert}: (morning_mg, evening_mg) should be [(5, None)], and is {got}"] * (
            got != [(5, None)]
        )


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        for table in "dose", "archive":
            db.execute(
                f"CREATE TABLE {table} (id INT PRIMARY KEY, old_code INT, morning_mg INT, evening_mg INT)"
            )
        db.execute("CREATE TABLE intake (id INT PRIMARY KEY, old_code INT, morning_mg INT)")
        db.execute("INSERT INTO intake VALUES (1, 900, 5)")
        return [
            *case(
                c,
                "dose",
                "INSERT INTO dose VALUES (1, 900, 5)",
                "ALTER TABLE dose DROP COLUMN old_code",
            ),
            *case(
                c,
                "archive",
                "INSERT INTO archive SELECT * FROM intake",
                "ALTER TABLE archive DROP COLUMN old_code",
            ),
        ]


run(check)
