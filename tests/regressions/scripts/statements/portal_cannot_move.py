"""asyncpg's `Cursor.forward()` sends `MOVE` for a portal of the protocol. Expected: it skips rows.
CONTROL=1 fetches them.
"""

import asyncio
import os

import asyncpg
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"


async def skip(url: str) -> list[str]:
    db = await asyncpg.connect(url)
    try:
        async with db.transaction():
            cursor = await db.cursor("SELECT generate_series(1, 5)")
            await (cursor.fetch(2) if CONTROL else cursor.forward(2))
            (third,) = await cursor.fetchrow()
            return [f"the third row is {third}"] * (third != 3)
    except asyncpg.PostgresError as error:
        return [f"it gets {error.sqlstate}"]
    finally:
        await db.close()


def check() -> list[str]:
    with Cluster() as c:
        return asyncio.run(skip(c.url))


run(check)
