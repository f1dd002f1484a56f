"""asyncpg with `statement_cache_size=0`, as poolers need, loads rows one after another while a column is widened to numeric.
Expected: each is saved as 60, or refused. Got: one is saved as 0. CONTROL=1 leaves the cache on.
"""

import asyncio
import contextlib
import os

import asyncpg
from psycopg.conninfo import conninfo_to_dict
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"


async def connect(c: Cluster, **options: int) -> asyncpg.Connection:
    login = conninfo_to_dict(c.conninfo())
    return await asyncpg.connect(
        host="127.0.0.1",
        port=c.ports["proj1"],
        user=login["user"],
        password=login["password"],
        ssl="require",
        **options,
    )


async def load(c: Cluster) -> list[str]:
    admin = await connect(c)
    db = await connect(c, statement_cache_size=100 if CONTROL else 0)
    for attempt in range(200):
        table = f"doses_{attempt}"
        await admin.execute(f"CREATE TABLE {table} (id int, dose bigint)")

        async def widen(table: str = table, delay: float = attempt % 20 / 1000) -> None:
            await asyncio.sleep(delay)
            await admin.execute(f"ALTER TABLE {table} ALTER dose TYPE numeric")

        widening = asyncio.create_task(widen())
        while not widening.done():
            with contextlib.suppress(
                asyncpg.SerializationError, asyncpg.InvalidCachedStatementError
            ):
                await db.copy_records_to_table(table, records=[(1, 60)])
        await widening
        if saved := await admin.fetch(f"SELECT dose::float8 FROM {table} WHERE dose <> 60"):
            return [f"migration {attempt + 1}: 60 was acknowledged, and the table has {saved}"]
    return []


def check() -> list[str]:
    with Cluster() as c:
        return asyncio.run(load(c))


run(check)
