"""A transaction has read. Another session widens two columns, and only then asyncpg first prepares queries
of them. After the commit, those must give the present's rows, as they do on PostgreSQL.
`CONTROL=1` leaves out the transaction's first read.
"""

import asyncio
import datetime
import decimal
import os

import asyncpg
import psycopg
from psycopg.conninfo import conninfo_to_dict
from rig import Cluster, run

CASES = [
    ("SELECT id FROM fill WHERE dose = $1", decimal.Decimal("1.5")),
    ("SELECT id FROM fill WHERE given >= $1", datetime.datetime.fromisoformat("2027-01-05 12:00")),
]


async def ask(c: Cluster, admin: psycopg.Connection) -> list[str]:
    login, wrong = conninfo_to_dict(c.conninfo()), []
    db = await asyncpg.connect(
        host="127.0.0.1",
        port=c.ports["proj1"],
        user=login["user"],
        password=login["password"],
        ssl="require",
    )
    async with db.transaction():
        if not os.environ.get("CONTROL"):
            await db.fetch("SELECT * FROM pharmacies")
        admin.execute("ALTER TABLE fill ALTER dose TYPE numeric, ALTER given TYPE timestamp")
        for query, argument in CASES:
            await db.fetch(query, argument)
    admin.execute("INSERT INTO fill VALUES (2, 1.5, '2027-01-05 15:00')")
    for query, argument in CASES:
        found = [row["id"] for row in await db.fetch(query, argument)]
        if found != [2]:
            wrong.append(f"{query} with {argument} gives {found}, and not [2]")
    await db.close()
    return wrong


def check() -> list[str]:
    with Cluster() as c:
        db = c.connect()
        db.execute("CREATE TABLE fill (id int PRIMARY KEY, dose int, given date)")
        db.execute("INSERT INTO fill VALUES (1, 1, '2027-01-05')")
        db.execute("CREATE TABLE pharmacies (id int PRIMARY KEY)")
        return asyncio.run(ask(c, db))


run(check)
