"""A description that is given under `daybook.as_of_position` lets an older statement save a wrong value.

Promise: the README: no wrong answer. 0.6.0 ends the connection here.
Steps: asyncpg, direct with no cache or pooled, holds an insert. The column is widened from bigint to numeric. It prepares the
text again. One of the two is prepared while that setting is on. With the setting reset, it runs the older one with 5.
Expected: 5, an error, or the end of the connection. Got: 0.00000 is saved. CONTROL=1 never uses the setting.
"""

import asyncio
import itertools
import os

from rig import Cluster, run
from sharing import connect, connect_plainly, outcome, sharing_pgbouncer


async def work(c: Cluster, port: int, is_pooled: bool, under: str) -> list[str]:
    admin, table = c.connect(), f"rx_{is_pooled}_{under}"
    db = await (
        connect(c, port)
        if is_pooled
        else connect_plainly(c, c.ports["proj1"], statement_cache_size=0)
    )

    async def prepare(which: str):
        if which == under and os.environ.get("CONTROL") != "1":
            await db.execute(
                f"SET daybook.as_of_position = {admin.info.parameter_status('daybook.position')}"
            )
        statement = await db.prepare(f"INSERT INTO {table} VALUES ($1)")
        await db.execute("RESET daybook.as_of_position")
        return statement

    admin.execute(f"CREATE TABLE {table} (dose bigint)")
    old = await prepare("older")
    admin.execute(f"ALTER TABLE {table} ALTER dose TYPE numeric")
    await prepare("newer")
    await outcome(old.fetch(5))
    db.terminate()
    return [
        f"{table}: 5 was saved as {it}"
        for (it,) in admin.execute(f"SELECT dose FROM {table} WHERE dose <> 5")
    ]


def check() -> list[str]:
    with Cluster() as c, sharing_pgbouncer(c) as port:
        cases = itertools.product([False, True], ["older", "newer"])
        return [it for case in cases for it in asyncio.run(work(c, port, *case))]


run(check)
