"""A statement that is prepared and described after an ALTER gets 0A000, if its text was last described and not run.

Steps: through PgBouncer with statement_cache_size=0, a client prepares a query to learn its columns.
A column is added. It prepares that text again, and runs it.
Expected: the row. Got: 0A000. CONTROL=1 runs the first one too.
"""

import asyncio
import os

from rig import Cluster, run
from sharing import connect_plainly, outcome, sharing_pgbouncer

CONTROL = os.environ.get("CONTROL") == "1"


async def work(c: Cluster, port: int) -> list[str]:
    admin = c.connect()
    admin.execute("CREATE TABLE rx AS SELECT 60 AS dose")
    db = await connect_plainly(c, port, statement_cache_size=0)
    first = await db.prepare("SELECT * FROM rx")
    if CONTROL:
        await first.fetchval()
    admin.execute("ALTER TABLE rx ADD note text")
    second = await db.prepare("SELECT * FROM rx")
    assert len(second.get_attributes()) == 2
    got = await outcome(second.fetchval())
    return [f"a statement with today's description got {got}"] * (got != 60)


def check() -> list[str]:
    with Cluster() as c, sharing_pgbouncer(c) as port:
        return asyncio.run(work(c, port))


run(check)
