"""Behind PgBouncer, work on a table that never changed is refused once the horizon passes any catalog change.

Steps: a client loads rows, and reads in a transaction. A role is made, and the horizon passes that. It does both again.
Expected: they work. Got: 0A000 for every load, and for the first transaction. CONTROL=1 makes no role.
"""

import asyncio
import os

from rig import Cluster, run
from sharing import connect, outcome, sharing_pgbouncer

CONTROL = os.environ.get("CONTROL") == "1"


async def work(c: Cluster, port: int) -> list[str]:
    admin = c.connect()
    admin.execute("CREATE TABLE rx (id int PRIMARY KEY, dose int); CREATE TABLE other (n int)")
    db = await connect(c, port)

    async def read() -> object:
        async with db.transaction():
            return await db.fetchval("SELECT dose FROM rx WHERE id = $1", 0)

    await db.copy_records_to_table("rx", records=[(0, 60)])
    assert await read() == 60
    if not CONTROL:
        admin.execute("CREATE ROLE nurse")
    admin.execute("INSERT INTO other VALUES (1)")
    admin.execute(
        f"CALL daybook.advance_horizon({admin.info.parameter_status('daybook.position')})"
    )
    loads = [await outcome(db.copy_records_to_table("rx", records=[(n, 60)])) for n in (1, 2, 3)]
    dose = await outcome(read())
    wrong = [f"three loads got {loads}"] * (loads != ["COPY 1"] * 3)
    return wrong + [f"a transaction's query got {dose}"] * (dose != 60)


def check() -> list[str]:
    with Cluster() as c, sharing_pgbouncer(c) as port:
        return asyncio.run(work(c, port))


run(check)
