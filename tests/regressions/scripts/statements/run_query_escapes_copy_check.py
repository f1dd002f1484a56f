"""An application looks at one row with the text that asyncpg describes a load by. The column is widened, and it loads.
Expected: 60 is saved, or 0A000. Got: 0 is saved. CONTROL=1 has an earlier load describe the table in place of the query.
"""

import asyncio
import contextlib
import os

import asyncpg
from psycopg.conninfo import conninfo_to_dict
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"


async def connect(c: Cluster, **options: int) -> asyncpg.Connection:
    login = conninfo_to_dict(c.conninfo())
    return await asyncpg.connect(
        host="127.0.0.1",
        port=c.ports["proj1"],
        user=login["user"],
        password=login["password"],
        ssl="require",
        **options,
    )


async def load(c: Cluster) -> list[str]:
    admin, db = c.connect(), await connect(c)
    admin.execute("CREATE TABLE doses (id int PRIMARY KEY, dose bigint)")
    if CONTROL:
        await db.copy_records_to_table("doses", records=[(1, 30)])
    else:
        await db.fetch('SELECT * FROM "doses" LIMIT 1')
    admin.execute("ALTER TABLE doses ALTER dose TYPE numeric")
    with contextlib.suppress(asyncpg.InvalidCachedStatementError):
        await db.copy_records_to_table("doses", records=[(2, 60)])
    await db.close()
    saved = admin.execute("SELECT dose::float8 FROM doses WHERE id = 2").fetchall()
    return [] if saved in ([], [(60,)]) else [f"sent 60, it committed, and the table has {saved}"]


def check() -> list[str]:
    with Cluster() as c:
        return asyncio.run(load(c))


run(check)
