"""Another request under a used id is told that it succeeded, if its argument rounds to the first one's.

Steps: under an id, insert 2 into an integer column. Widen it to numeric. Under that id, insert 1.5 with asyncpg.
The same with a date, and then 14:00 on that day.
Expected, and so in 0.3.0: 22023. Got: success, and nothing is written.
With CONTROL=1 the column is widened before the first request.
"""

import asyncio
import os
from datetime import date, datetime
from decimal import Decimal

import asyncpg
from psycopg.conninfo import conninfo_to_dict
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"
CASES = [
    ("int", "numeric", 2, Decimal("1.5")),
    ("date", "timestamp", date(2020, 1, 1), datetime(2020, 1, 1, 14)),
]


async def insert(c: Cluster, table: str, value: object) -> None:
    login = conninfo_to_dict(c.url)
    db = await asyncpg.connect(
        host="127.0.0.1",
        port=c.ports["proj1"],
        user=login["user"],
        password=login["password"],
        ssl="require",
    )
    await db.execute(f"SET daybook.request_id = '{table}'")
    await db.execute(f"INSERT INTO {table} VALUES ($1)", value)


async def compare(c: Cluster) -> list[str]:
    admin, wrong = c.connect(), []
    for narrow, wide, first, second in CASES:
        table = f"t_{narrow}"
        admin.execute(f"CREATE TABLE {table} (v {wide if CONTROL else narrow})")
        await insert(c, table, first)
        admin.execute(f"ALTER TABLE {table} ALTER v TYPE {wide}")
        try:
            await insert(c, table, second)
        except asyncpg.InvalidParameterValueError:
            continue
        rows = admin.execute(f"SELECT v::text FROM {table}").fetchall()
        wrong.append(f"the insert of {second} was acknowledged, and the table has {rows}")
    return wrong


def check() -> list[str]:
    with Cluster() as c:
        return asyncio.run(compare(c))


run(check)
