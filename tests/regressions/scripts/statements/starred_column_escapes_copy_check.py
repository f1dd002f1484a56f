"""asyncpg loads named columns, one of which is called `Dose*`. That is widened to numeric, and it loads again.
Expected: 60 is saved, or 0A000. Got: 0 is saved. CONTROL=1 calls the column `Dose`.
"""

import asyncio
import contextlib
import os

import asyncpg
from psycopg.conninfo import conninfo_to_dict
from rig import Cluster, run

DOSE = "Dose" if os.environ.get("CONTROL") == "1" else "Dose*"


async def load(c: Cluster) -> list[str]:
    admin, login = c.connect(), conninfo_to_dict(c.conninfo())
    db = await asyncpg.connect(
        host="127.0.0.1",
        port=c.ports["proj1"],
        user=login["user"],
        password=login["password"],
        ssl="require",
    )
    admin.execute(f'CREATE TABLE doses (id int PRIMARY KEY, "{DOSE}" bigint)')
    await db.copy_records_to_table("doses", columns=["id", DOSE], records=[(1, 30)])
    admin.execute(f'ALTER TABLE doses ALTER "{DOSE}" TYPE numeric')
    with contextlib.suppress(asyncpg.InvalidCachedStatementError):
        await db.copy_records_to_table("doses", columns=["id", DOSE], records=[(2, 60)])
    await db.close()
    saved = admin.execute(f'SELECT "{DOSE}"::float8 FROM doses WHERE id = 2').fetchall()
    return [] if saved in ([], [(60,)]) else [f"sent 60, it committed, and the table has {saved}"]


def check() -> list[str]:
    with Cluster() as c:
        return asyncio.run(load(c))


run(check)
