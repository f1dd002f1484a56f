"""A direct client that had a text described under a past position gets a wrong answer from that statement at the present.

Promise: the README: no wrong answer. The limits name only pooled clients.
Steps: a column was widened from bigint to numeric. asyncpg with no cache prepares a count under `daybook.as_of_position`,
resets that, prepares the same text again, and then runs the statement that it holds, with 5.
Expected: 1, or an error. Got: 0. CONTROL=1 does not prepare it again.
"""

import asyncio
import os

from rig import Cluster, run
from sharing import connect_plainly, outcome

COUNT = "SELECT count(*) FROM rx WHERE dose = $1"


async def work(c: Cluster) -> list[str]:
    admin, db = c.connect(), await connect_plainly(c, c.ports["proj1"], statement_cache_size=0)
    admin.execute("CREATE TABLE rx (dose bigint); INSERT INTO rx VALUES (5)")
    then = admin.info.parameter_status("daybook.position")
    admin.execute("ALTER TABLE rx ALTER dose TYPE numeric")
    await db.execute(f"SET daybook.as_of_position = {then}")
    old = await db.prepare(COUNT)
    assert await old.fetchval(5) == 1
    await db.execute("RESET daybook.as_of_position")
    if os.environ.get("CONTROL") != "1":
        await db.prepare(COUNT)
    got = await outcome(old.fetchval(5))
    return [f"one row has 5, and the count is {got}"] * (got not in (1, "0A000", "08003"))


def check() -> list[str]:
    with Cluster() as c:
        return asyncio.run(work(c))


run(check)
