"""With no cache, asyncpg's older statement is taken for the one that it has just prepared (P107).

Steps: prepare an insert. Its column changes from BIGINT to NUMERIC. Prepare the text again, and run the older statement with 5.
Expected: 5, or an error. Got: 0.00000 is saved. CONTROL=1 runs the newer statement first.
"""

import asyncio
import os

from rig import Cluster, run
from sharing import connect_plainly, outcome

INSERT = "INSERT INTO rx VALUES ($1)"


async def work(c: Cluster) -> list[str]:
    admin, db = c.connect(), await connect_plainly(c, c.ports["proj1"], statement_cache_size=0)
    admin.execute("CREATE TABLE rx (dose bigint)")
    old = await db.prepare(INSERT)
    await old.fetch(5)
    admin.execute("ALTER TABLE rx ALTER dose TYPE numeric")
    new = await db.prepare(INSERT)
    if os.environ.get("CONTROL") == "1":
        await outcome(new.fetch(5))
    if not db.is_closed():
        await outcome(old.fetch(5))
    return [
        f"5 was saved as {dose}" for (dose,) in admin.execute("SELECT dose FROM rx WHERE dose <> 5")
    ]


def check() -> list[str]:
    with Cluster() as c:
        return asyncio.run(work(c))


run(check)
