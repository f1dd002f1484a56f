"""Behind PgBouncer 1.18, a stale binary COPY saves 60 as 0 once another client has loaded the table (P107).

Steps: as pooled_binary_unchecked.py, but a second client has loaded since the ALTER, on the other connection.
Expected: 60, or a refusal. Got: 0. CONTROL=1 leaves out the second load.
"""

import asyncio
import os

from pooler import pgbouncer
from rig import Cluster, run
from sharing import connect_plainly, outcome

CONTROL = os.environ.get("CONTROL") == "1"


async def work(c: Cluster, port: int) -> list[str]:
    admin = c.connect()
    admin.execute("CREATE TABLE rx (id int PRIMARY KEY, dose bigint)")
    first, second, busy = [await connect_plainly(c, port) for _ in range(3)]
    await first.copy_records_to_table("rx", records=[(1, 60)])
    admin.execute("ALTER TABLE rx ALTER dose TYPE numeric")
    await busy.execute("BEGIN")
    if not CONTROL:
        await second.copy_records_to_table("rx", records=[(2, 60)])
    await outcome(first.copy_records_to_table("rx", records=[(3, 60)]))
    rows = admin.execute("SELECT dose::float8 FROM rx WHERE dose <> 60")
    return [f"60 was acknowledged, and the table has {dose}" for (dose,) in rows]


def check() -> list[str]:
    with Cluster() as c, pgbouncer(c) as port:
        return asyncio.run(work(c, port))


run(check)
