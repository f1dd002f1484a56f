"""Behind PgBouncer with statement_cache_size=0, a load is refused because of a client that left long ago.

Steps: a direct asyncpg client loads a table with an enum, and leaves. A role is made, and the horizon passes that.
A pooled client loads the table, and between its query and its COPY another client loads another table. The subclass fixes that order.
Expected: COPY 1. Got: 0A000. CONTROL=1 leaves out the direct client.
"""

import asyncio
import os

from rig import Cluster, run
from sharing import asyncpg, connect_plainly, outcome, sharing_pgbouncer

CONTROL = os.environ.get("CONTROL") == "1"


async def work(c: Cluster, port: int) -> list[str]:
    admin = c.connect()
    admin.execute(
        "CREATE TYPE form AS ENUM ('pill'); CREATE TABLE rx (form form); CREATE TABLE other (n int)"
    )
    if not CONTROL:
        direct = await connect_plainly(c, c.ports["proj1"])
        await direct.copy_records_to_table("rx", records=[("pill",)])
        await direct.close()
    admin.execute("CREATE ROLE nurse")
    admin.execute("INSERT INTO other VALUES (1)")
    admin.execute(
        f"CALL daybook.advance_horizon({admin.info.parameter_status('daybook.position')})"
    )
    neighbour = await connect_plainly(c, port, statement_cache_size=0)

    class Slow(asyncpg.Connection):
        async def _prepare(self, *args, **options):
            statement = await super()._prepare(*args, **options)
            await neighbour.copy_records_to_table("other", records=[(1,)])
            return statement

    db = await connect_plainly(c, port, statement_cache_size=0, connection_class=Slow)
    got = await outcome(db.copy_records_to_table("rx", records=[("pill",)]))
    return [f"a load of a table that never changed got {got}"] * (got != "COPY 1")


def check() -> list[str]:
    with Cluster() as c, sharing_pgbouncer(c) as port:
        return asyncio.run(work(c, port))


run(check)
