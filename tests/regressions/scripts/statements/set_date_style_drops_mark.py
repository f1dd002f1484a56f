"""Behind a newer PgBouncer, 60 is saved as 0 after an ALTER, if the client sets `DateStyle` (P107).

Expected: 60, or `0A000`. CONTROL=1 spells the SET with spaces.
"""

import asyncio
import os

from rig import Cluster, run
from sharing import connect, outcome, sharing_pgbouncer

CONTROL = os.environ.get("CONTROL") == "1"


async def work(c: Cluster, port: int) -> list[str]:
    admin, db = c.connect(), await connect(c, port)
    admin.execute("CREATE TABLE rx (dose bigint)")
    await db.execute("INSERT INTO rx VALUES ($1)", 60)
    admin.execute("ALTER TABLE rx ALTER dose TYPE numeric")
    await db.execute("SET DateStyle = 'ISO';" if CONTROL else "SET DateStyle='ISO';")
    await db.fetchval("SELECT 1")
    await outcome(db.execute("INSERT INTO rx VALUES ($1)", 60))
    rows = admin.execute("SELECT dose::float8 FROM rx WHERE dose <> 60")
    return [f"60 was acknowledged, and the table has {dose}" for (dose,) in rows]


def check() -> list[str]:
    with Cluster() as c, sharing_pgbouncer(c) as port:
        return asyncio.run(work(c, port))


run(check)
