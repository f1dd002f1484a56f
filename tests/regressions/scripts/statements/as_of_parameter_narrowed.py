"""AS OF with a parameter rounds that parameter to the column's old type, and gives other rows.

Steps: rows with INT quantities 1, 2, 3 and DATE days at position p. Widen the columns to NUMERIC and TIMESTAMP. Ask
`AS OF POSITION $1 WHERE quantity > $2` with 1.5, and so on, through asyncpg (which is told that $2 is numeric) and psycopg.
Expected: the rows that the same query gives with a literal, or a refusal.
Got: 1.5 is taken as 2, so `> 1.5` misses the row with 2 and `= 1.5` finds it. Noon is taken as midnight.
"""

import asyncio
import datetime
from decimal import Decimal

import asyncpg
import psycopg
from psycopg.conninfo import conninfo_to_dict
from rig import Cluster, run

CASES = [
    ("quantity >", Decimal("1.5"), [2, 3]),
    ("quantity =", Decimal("1.5"), []),
    ("day >=", datetime.datetime(2024, 1, 1, 12), [2, 3]),
]


async def through_asyncpg(c: Cluster, position: int) -> list[str]:
    given, wrong = conninfo_to_dict(c.conninfo()), []
    db = await asyncpg.connect(
        host=given["host"],
        port=given["port"],
        user=given["user"],
        password=given["password"],
        ssl="require",
    )
    for test, value, expected in CASES:
        try:
            rows = await db.fetch(
                f"SELECT id FROM rx AS OF POSITION $1 WHERE {test} $2 ORDER BY id", position, value
            )
        except asyncpg.PostgresError:
            continue
        if (got := [row["id"] for row in rows]) != expected:
            wrong.append(f"asyncpg, {test} {value}: expected ids {expected}, got {got}")
    await db.close()
    return wrong


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        db.execute("CREATE TABLE rx (id int PRIMARY KEY, quantity int, day date)")
        db.execute(
            "INSERT INTO rx VALUES (1, 1, '2024-01-01'), (2, 2, '2024-01-02'), (3, 3, '2024-01-03')"
        )
        position = int(db.info.parameter_status("daybook.position") or 0)
        db.execute("ALTER TABLE rx ALTER quantity TYPE numeric(12, 2), ALTER day TYPE timestamp")
        wrong = asyncio.run(through_asyncpg(c, position))
        for test, value, expected in CASES[:2]:
            try:
                query = f"SELECT id FROM rx AS OF POSITION %s WHERE {test} %s ORDER BY id"
                got = [row[0] for row in db.execute(query, [position, str(value)])]
            except psycopg.Error:
                continue
            if got != expected:
                wrong.append(f"psycopg, {test} '{value}': expected ids {expected}, got {got}")
        return wrong


run(check)
