"""Behind a newer PgBouncer, every second transaction that reads its own work table gets `0A000`.

Steps: asyncpg creates a table, reads it and drops it in one transaction, four times.
Expected: 60 each time. CONTROL=1 connects directly.
"""

import asyncio
import os

from rig import Cluster, run
from sharing import connect, outcome, sharing_pgbouncer

CONTROL = os.environ.get("CONTROL") == "1"


async def work(c: Cluster, port: int) -> list[str]:
    db = await connect(c, c.ports["proj1"] if CONTROL else port)

    async def job() -> object:
        async with db.transaction():
            await db.execute("CREATE TABLE work AS SELECT 60 AS dose")
            dose = await db.fetchval("SELECT dose FROM work")
            await db.execute("DROP TABLE work")
            return dose

    got = [await outcome(job()) for _ in range(4)]
    return [f"four equal jobs gave {got}"] * (got != [60] * 4)


def check() -> list[str]:
    with Cluster() as c, sharing_pgbouncer(c) as port:
        return asyncio.run(work(c, port))


run(check)
