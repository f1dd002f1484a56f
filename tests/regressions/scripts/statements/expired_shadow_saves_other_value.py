"""Behind a newer PgBouncer, 60 is saved as 0 once a table that hid another is dropped and expired (P107).

Expected: 60, or `0A000`. CONTROL=1 leaves the horizon.
"""

import asyncio
import os

from rig import Cluster, run
from sharing import connect, outcome, sharing_pgbouncer

CONTROL = os.environ.get("CONTROL") == "1"


async def work(c: Cluster, port: int) -> list[str]:
    admin, db = c.connect(), await connect(c, port)
    admin.execute("""CREATE TABLE public.rx (dose numeric);
        CREATE SCHEMA admin; CREATE TABLE admin.rx (dose bigint)""")
    await db.execute("INSERT INTO rx VALUES ($1)", 60)
    admin.execute("DROP TABLE admin.rx")
    [(position,)] = admin.execute("INSERT INTO rx VALUES (60) RETURNING _position")
    if not CONTROL:
        admin.execute(f"CALL daybook.advance_horizon({position})")
    await outcome(db.execute("INSERT INTO rx VALUES ($1)", 60))
    rows = admin.execute("SELECT dose::float8 FROM rx WHERE dose <> 60")
    return [f"60 was acknowledged, and the table has {dose}" for (dose,) in rows]


def check() -> list[str]:
    with Cluster() as c, sharing_pgbouncer(c) as port:
        return asyncio.run(work(c, port))


run(check)
