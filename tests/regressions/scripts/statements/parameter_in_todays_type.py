"""With `AS OF POSITION $1`, the other parameters take today's types and are then rounded or cut to the past's.

Steps: write rows at position p. Then widen `quantity` from int to numeric and `filled` from date to timestamp,
and replace the text column `code` by an int of the same name, in the way that the hint of ALTER COLUMN TYPE gives.
Query position p with the position and one value as parameters, and again with both written in the text.
Expected: the same rows both ways, or an error.
Got: with psycopg, code = '007' finds the row whose code was '7', and misses the right one. With asyncpg, which is
told that the parameter is a numeric or a timestamp, quantity = 4.6 finds a row that had 5, quantity > 4.6 misses
it, and filled >= noon finds a row from that day's midnight.
"""

import asyncio
from datetime import datetime
from decimal import Decimal

import asyncpg
import psycopg
from psycopg.conninfo import conninfo_to_dict
from rig import Cluster, run

NOON = datetime(2020, 1, 1, 12)
TYPED = [
    ("quantity =", Decimal("4.6"), "4.6"),
    ("quantity >", Decimal("4.6"), "4.6"),
    ("filled >=", NOON, f"TIMESTAMP '{NOON}'"),
    ("filled <", NOON, f"TIMESTAMP '{NOON}'"),
]


async def with_asyncpg(cluster: Cluster, then: int) -> list[str]:
    to = conninfo_to_dict(cluster.conninfo())
    db = await asyncpg.connect(
        host=to["host"],
        port=int(to["port"]),
        user=to["user"],
        password=to["password"],
        database=to["dbname"],
        ssl="require",
    )
    wrong = []
    for test, value, literal in TYPED:
        wanted = [
            row["id"]
            for row in await db.fetch(
                f"SELECT id FROM rx AS OF POSITION {then} WHERE {test} {literal}"
            )
        ]
        try:
            got = [
                row["id"]
                for row in await db.fetch(
                    f"SELECT id FROM rx AS OF POSITION $1 WHERE {test} $2", then, value
                )
            ]
        except (asyncpg.PostgresError, asyncpg.DataError):
            continue
        if got != wanted:
            wrong.append(f"asyncpg, {test} {literal}: expected ids {wanted}, got {got}")
    await db.close()
    return wrong


def check() -> list[str]:
    with Cluster() as cluster, cluster.connect() as db:
        db.execute("CREATE TABLE rx (id int PRIMARY KEY, code text, quantity int, filled date)")
        db.execute("INSERT INTO rx VALUES (1, '007', 5, '2020-01-01'), (2, '7', 4, '2020-01-02')")
        then = db.execute("SELECT max(_position) FROM rx").fetchall()[0][0]
        db.execute("ALTER TABLE rx ALTER quantity TYPE numeric(12, 2), ALTER filled TYPE timestamp")
        db.execute("ALTER TABLE rx ADD COLUMN number int")
        db.execute("UPDATE rx SET number = code::int")
        db.execute("ALTER TABLE rx DROP COLUMN code")
        db.execute("ALTER TABLE rx RENAME number TO code")
        wrong = []
        try:
            got = db.execute(
                "SELECT id, code FROM rx AS OF POSITION %s WHERE code = %s", [then, "007"]
            ).fetchall()
            if got != [(1, "007")]:
                wrong.append(f"psycopg, code = '007': expected [(1, '007')], got {got}")
        except psycopg.DatabaseError:
            pass
        return wrong + asyncio.run(with_asyncpg(cluster, then))


run(check)
