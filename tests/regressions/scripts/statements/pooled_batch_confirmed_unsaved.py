"""Behind PgBouncer, asyncpg's executemany of an iterator succeeds and saves nothing, once the horizon passes any catalog change.

Steps: a client saves ten rows. A role is made, and the horizon passes that. The client saves ten more.
Expected: 20 rows, or an error. Got: success and 10 rows. CONTROL=1 makes no role.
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

    async def save(first: int) -> object:
        rows = ((first + n, 60) for n in range(10))
        return await outcome(db.executemany("INSERT INTO rx VALUES ($1, $2)", rows))

    assert await save(0) is None
    if not CONTROL:
        admin.execute("CREATE ROLE nurse")
    admin.execute("INSERT INTO other VALUES (1)")
    admin.execute(
        f"CALL daybook.advance_horizon({admin.info.parameter_status('daybook.position')})"
    )
    error = await save(10)
    [(saved,)] = admin.execute("SELECT count(*) FROM rx").fetchall()
    return [f"two batches of 10 succeeded, but {saved} rows are saved"] * (
        not error and saved != 20
    )


def check() -> list[str]:
    with Cluster() as c, sharing_pgbouncer(c) as port:
        return asyncio.run(work(c, port))


run(check)
