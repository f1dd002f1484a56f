"""Behind PgBouncer, after a restart, a statement that was described under one search_path is misread under another.

Steps: a client runs `SELECT 1`, and then reads an int under a local path. The projection restarts, which the pooler hides.
The client runs the same text under another path, where the column is a real.
Expected: 60, or 0A000. Got: 1114636288. CONTROL=1 leaves out the restart.
"""

import asyncio
import os

from rig import Cluster, run
from sharing import connect, outcome, sharing_pgbouncer

CONTROL = os.environ.get("CONTROL") == "1"


async def work(c: Cluster, port: int) -> list[str]:
    c.connect().execute("""CREATE SCHEMA north; CREATE TABLE north.rx AS SELECT 60 AS dose;
        CREATE SCHEMA south; CREATE TABLE south.rx AS SELECT 60::real AS dose""")
    db = await connect(c, port)
    await db.fetchval("SELECT 1")
    async with db.transaction():
        await db.execute("SET LOCAL search_path = north")
        query = await db.prepare("SELECT dose FROM rx")
        assert await query.fetchval() == 60
    if not CONTROL:
        c.stop("proj1")
        c.start("proj1")
        c.settle()
        if query.get_name().startswith("PGBOUNCER_"):
            # A newer PgBouncer parses it again by itself.
            await db.execute(f'''BEGIN; SET LOCAL search_path = south;
                PREPARE "{query.get_name()}" AS SELECT dose FROM rx; COMMIT''')
    await db.fetchval("SELECT 2")

    async def read() -> object:
        async with db.transaction():
            await db.execute("SET LOCAL search_path = south")
            return await query.fetchval()

    got = await outcome(read())
    assert got == "0A000" or not isinstance(got, str), got
    return [f"60 was read as {got}"] * (got not in (60, "0A000"))


def check() -> list[str]:
    with Cluster() as c, sharing_pgbouncer(c) as port:
        return asyncio.run(work(c, port))


run(check)
