"""A direct client that has used many texts saves a wrong value after it is told two forms.

Promise: clients.md: its next binary use ends its connection. "A table of the same name under another search_path counts too."
Steps: asyncpg with no cache prepares an insert under one path, and then 1,600 other texts. It prepares the insert
under another path, where the column is numeric, and runs the older statement with 5.
Expected: 5, or the end of the connection. Got: 0.00000 is saved. CONTROL=1 prepares 10 other texts.
"""

import asyncio
import os

from rig import Cluster, run
from sharing import connect_plainly, outcome

INSERT = "INSERT INTO rx VALUES ($1)"


async def work(c: Cluster) -> list[str]:
    admin, db = c.connect(), await connect_plainly(c, c.ports["proj1"], statement_cache_size=0)
    admin.execute("""CREATE SCHEMA north; CREATE TABLE north.rx (dose bigint);
        CREATE SCHEMA south; CREATE TABLE south.rx (dose numeric)""")
    await db.execute("SET search_path = north")
    old = await db.prepare(INSERT)
    await old.fetch(5)
    for n in range(10 if os.environ.get("CONTROL") == "1" else 1600):
        await db.prepare(f"SELECT {n} AS a")
    await db.execute("SET search_path = south")
    await db.prepare(INSERT)
    await outcome(old.fetch(5))
    return [
        f"5 was saved as {it}"
        for (it,) in admin.execute("SELECT dose FROM south.rx WHERE dose <> 5")
    ]


def check() -> list[str]:
    with Cluster() as c:
        return asyncio.run(work(c))


run(check)
