"""asyncpg with `statement_cache_size=0`, as poolers need, cannot load a table with an enum that was ever widened.

Steps: widen a column. Then three new clients each call `copy_records_to_table`, by PgBouncer 1.18 and directly.
Expected: each loads. Got: `0A000`. CONTROL=1 has text in place of the enum.
"""

import asyncio
import os

from pooler import pgbouncer
from rig import Cluster, run
from sharing import connect_plainly, outcome

CONTROL = os.environ.get("CONTROL") == "1"


async def work(c: Cluster, port: int) -> list[str]:
    admin, wrong = c.connect(), []
    admin.execute("CREATE TYPE state AS ENUM ('open')")
    admin.execute(f"CREATE TABLE rx (dose int, state {'text' if CONTROL else 'state'})")
    admin.execute("ALTER TABLE rx ALTER dose TYPE bigint")
    for way, to in [("pooled", port), ("direct", c.ports["proj1"])] * 3:
        db = await connect_plainly(c, to, statement_cache_size=0)
        got = await outcome(db.copy_records_to_table("rx", records=[(60, "open")]))
        wrong += [f"a new {way} client's load gets {got}"] * (got != "COPY 1")
        await db.close()
    return wrong


def check() -> list[str]:
    with Cluster() as c, pgbouncer(c) as port:
        return asyncio.run(work(c, port))


run(check)
