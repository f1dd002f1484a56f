"""CREATE INDEX turns a query of one table from an answer into an error, and another from an error into an answer.

Steps: one pharmacy has 20,002 fills, of which the last two are held. The very last has 'prn' for its days. Another
pharmacy has one fill, whose pattern ends in a backslash. Ask two questions, index the status, and ask them again.

Expected: each question has the same outcome both times. Neither is among the exceptions in docs/sql.md.
Got: the first gives a row and then 22P02. The second gives 22025 and then two rows.

With CONTROL=1 the two odd values are ordinary ones.
"""

import os
import time

import psycopg
from rig import Cluster, run

DAYS, PATTERN = ("30", "3%") if os.environ.get("CONTROL") == "1" else ("prn", "3\\")
QUERIES = [
    "SELECT n FROM fill WHERE pharmacy = 1 AND status = 'held' AND days::int > 7 ORDER BY n LIMIT 1",
    "SELECT n FROM fill WHERE days NOT LIKE pattern AND status = 'held'",
]


def outcome(db: psycopg.Connection, query: str) -> object:
    try:
        return db.execute(query).fetchall()
    except psycopg.DataError as error:
        return error.sqlstate


def check() -> list[str]:
    with Cluster() as c:
        db = c.connect()
        db.execute(
            "CREATE TABLE fill (pharmacy int, n int, status text, days text, pattern text, PRIMARY KEY (pharmacy, n))"
        )
        db.execute(
            "INSERT INTO fill SELECT 1, g, 'done', '30', 'x%' FROM generate_series(1, 20000) g"
        )
        rows = [
            (1, 20001, "held", "30", "x%"),
            (1, 20002, "held", DAYS, "x%"),
            (2, 1, "done", "30", PATTERN),
        ]
        db.cursor().executemany("INSERT INTO fill VALUES (%s, %s, %s, %s, %s)", rows)
        before = [outcome(db, query) for query in QUERIES]
        db.execute("CREATE INDEX ON fill (status)")
        time.sleep(2)
        after = [outcome(db, query) for query in QUERIES]
        return [
            f"{query}: expected one outcome, got {first} without the index and {second} with it"
            for query, first, second in zip(QUERIES, before, after)
            if first != second
        ]


run(check)
