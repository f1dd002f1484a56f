"""COMMIT drops or empties a table of which the transaction was told that it did not.

Steps: no fault. (1) A transaction sends `DROP TABLE IF EXISTS intake`, and is told that the table "does not exist, skipping".
Another client creates `intake` and saves a row. The first commits. (2) A transaction sends `TRUNCATE rx CASCADE`, and is told that
it cascades to `fill`. Another client creates `refund`, which refers to `rx`, and saves a row. The first commits.
Expected: 40001, since what the client was shown has changed. Or the other client's row stays.
Got: both commit with no further notice. The new table is gone in (1), and empty in (2).
CONTROL=1 has the other client act after the commit.
"""

import contextlib
import os

import psycopg
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"
CASES = [
    (
        "DROP TABLE IF EXISTS intake",
        "intake",
        "CREATE TABLE intake (id int); INSERT INTO intake VALUES (1)",
    ),
    (
        "TRUNCATE rx CASCADE",
        "refund",
        "CREATE TABLE refund (rx int REFERENCES rx); INSERT INTO refund VALUES (NULL)",
    ),
]


def check() -> list[str]:
    wrong, notices = [], []
    with Cluster() as c, c.connect() as one, c.connect() as two:
        one.execute(
            "CREATE TABLE rx (id int PRIMARY KEY); CREATE TABLE fill (rx int REFERENCES rx); CREATE TABLE done (step text)"
        )
        one.add_notice_handler(lambda notice: notices.append(notice.message_primary))
        for statement, table, other in CASES:
            notices.clear()
            one.execute("BEGIN")
            one.execute(statement)
            one.execute("INSERT INTO done VALUES ('cleaned')")
            if not CONTROL:
                two.execute(other)
            with contextlib.suppress(psycopg.errors.SerializationFailure):
                one.execute("COMMIT")
            if CONTROL:
                two.execute(other)
            try:
                if two.execute(f"SELECT count(*) FROM {table}").fetchone() != (1,):
                    wrong.append(f"{statement} said {notices}, and its commit emptied {table}")
            except psycopg.errors.UndefinedTable:
                wrong.append(f"{statement} said {notices}, and its commit dropped the table")
    return wrong


run(check)
