"""Under an added key, history() with a condition on `_position` or `_time` holds every later row in memory, and fails.

Steps: query_memory_mib = 128, to be quick. One row is written, and then 1,500,000. Ask for the history of the first entry,
and count all versions since a date.
Expected: the answers, as 0.3.0 gives them, and as the same history gives with no condition. sql.md: such a comparison
makes a scan "pass over the store's runs outside that span".
Got: the memory limit's error, even for the span that has one row.

CONTROL=1 declares the key in CREATE TABLE.
"""

import os

import psycopg
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"


def limit(c: Cluster) -> None:
    lines = [
        it for it in c.config.read_text().splitlines() if not it.startswith("query_memory_mib")
    ]
    lines.insert(lines.index("[settings]") + 1, "query_memory_mib = 128")
    c.config.write_text("\n".join(lines) + "\n")


def check() -> list[str]:
    wrong = []
    with Cluster(before_start=limit) as c, c.connect() as db:
        db.execute(f"CREATE TABLE fill (id INT {'PRIMARY KEY' if CONTROL else ''})".encode())
        if not CONTROL:
            db.execute("ALTER TABLE fill ADD PRIMARY KEY (id)")
        at = db.execute("INSERT INTO fill VALUES (0) RETURNING _position").fetchall()[0][0]
        for first in range(1, 1_500_000, 50_000):
            db.execute(
                "INSERT INTO fill SELECT generate_series(%s::int, %s::int)", [first, first + 49_999]
            )
        for condition, count in [
            ("true", 1_500_001),
            (f"_position = {at}", 1),
            ("_time > '2020-01-01'", 1_500_001),
        ]:
            query, got = f"SELECT count(*) FROM history('fill') WHERE {condition}", object()
            try:
                got = db.execute(query.encode()).fetchall()[0][0]
            except psycopg.Error as error:
                got = f"{error.sqlstate}: {error.diag.message_primary}"
            if got != count:
                wrong.append(f"{query}: expected {count}, got {got}")
    return wrong


run(check)
