"""During an upgrade from 0.6.0, the upgraded projection saves a pooled 60 as 0 after an ALTER (P107).

Needs DAYBOOK_SIXTH. Steps: one asyncpg client, one pooled connection. Insert, widen, insert.
Expected: 60, as 0.6.0 saves. Got: 0. CONTROL=1 upgrades nothing.
"""

import asyncio
import os

import rig
from rig import Cluster, run
from sharing import connect, outcome, sharing_pgbouncer

CONTROL = os.environ.get("CONTROL") == "1"
NEW = rig.DAYBOOK


async def work(c: Cluster, port: int) -> list[str]:
    admin, db = c.connect(), await connect(c, port)
    admin.execute("CREATE TABLE rx (id int PRIMARY KEY, dose bigint)")
    await db.execute("INSERT INTO rx VALUES ($1, $2)", 1, 60)
    admin.execute("ALTER TABLE rx ALTER dose TYPE numeric")
    await outcome(db.execute("INSERT INTO rx VALUES ($1, $2)", 2, 60))
    rows = admin.execute("SELECT dose::float8 FROM rx WHERE dose <> 60")
    return [f"60 was acknowledged, and the table has {dose}" for (dose,) in rows]


def check() -> list[str]:
    rig.DAYBOOK = os.environ["DAYBOOK_SIXTH"]
    with Cluster() as c, sharing_pgbouncer(c) as port:
        if not CONTROL:
            rig.DAYBOOK = NEW
            c.stop("proj1")
            c.start("proj1")
            c.settle()
        return asyncio.run(work(c, port))


run(check)
