"""Behind a newer PgBouncer, a statement that was prepared under a rolled-back ALTER saves another value (P107).

Steps: an asyncpg transaction makes `code` text, inserts "1234", and rolls back. The client inserts again.
Expected: `0A000`, as on a direct connection. Got: 825373492 is saved. CONTROL=1 connects directly.
"""

import asyncio
import os

from rig import Cluster, run
from sharing import connect, outcome, sharing_pgbouncer

CONTROL = os.environ.get("CONTROL") == "1"


async def work(c: Cluster, port: int) -> list[str]:
    admin, db = c.connect(), await connect(c, c.ports["proj1"] if CONTROL else port)
    admin.execute("CREATE TABLE rx (code int)")
    await db.execute("BEGIN; ALTER TABLE rx ALTER code TYPE text")
    await db.execute("INSERT INTO rx VALUES ($1)", "1234")
    await db.execute("ROLLBACK")
    await db.execute("BEGIN")
    await outcome(db.execute("INSERT INTO rx VALUES ($1)", "1234"))
    await db.execute("COMMIT")
    rows = admin.execute("SELECT code FROM rx WHERE code <> 1234")
    return [f"'1234' was acknowledged, and the table has {code}" for (code,) in rows]


def check() -> list[str]:
    with Cluster() as c, sharing_pgbouncer(c) as port:
        return asyncio.run(work(c, port))


run(check)
