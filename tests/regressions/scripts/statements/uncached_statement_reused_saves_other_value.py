"""With statement_cache_size=0, a statement that is run a second time after an ALTER saves and reads other values.

Steps: asyncpg prepares and runs a statement. An int column is replaced by a real. It runs the statement again.
Expected: 60, or 0A000. Got: 8.4e-44 saved, and 1114636288 read. CONTROL=1 leaves out the first run.
"""

import asyncio
import os

from rig import Cluster, run
from sharing import connect_plainly, outcome

CONTROL = os.environ.get("CONTROL") == "1"
REPLACE = "ALTER TABLE {} DROP dose, ADD dose real DEFAULT 60"


async def work(c: Cluster) -> list[str]:
    admin = c.connect()
    admin.execute(
        "CREATE TABLE rx (id int, dose int); CREATE TABLE fill AS SELECT 1 AS id, 60 AS dose"
    )
    db = await connect_plainly(c, c.ports["proj1"], statement_cache_size=0)
    insert = await db.prepare("INSERT INTO rx VALUES ($1, $2)")
    if not CONTROL:
        await insert.fetch(1, 60)
    admin.execute(REPLACE.format("rx"))
    await outcome(insert.fetch(2, 60))
    saved = admin.execute("SELECT dose FROM rx WHERE dose <> 60").fetchall()

    query = await db.prepare("SELECT dose FROM fill")
    if not CONTROL:
        await query.fetchval()
    admin.execute(REPLACE.format("fill"))
    read = await outcome(query.fetchval())
    wrong = [f"60 was saved as {dose}" for (dose,) in saved]
    return wrong + [f"60 was read as {read}"] * (read not in (60, "0A000"))


def check() -> list[str]:
    with Cluster() as c:
        return asyncio.run(work(c))


run(check)
