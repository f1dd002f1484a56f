"""A column is added, and no type changes. asyncpg then loads by a description that is fresh and true.
Expected: it loads, as in 0.3.0. Got: 0A000 for good, since an unrelated statement is out of date. CONTROL=1 has no such statement.
"""

import asyncio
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
    admin, loader, app = c.connect(), await connect(c), await connect(c)
    admin.execute("CREATE TABLE rx (id int PRIMARY KEY, dose bigint)")
    kept = []
    if not CONTROL:
        await loader.copy_records_to_table("rx", records=[(1, 30)])
        kept.append(await app.prepare("SELECT * FROM rx WHERE id = $1"))
    admin.execute("ALTER TABLE rx ADD note text")
    await app.reload_schema_state()
    wrong = []
    for number, (db, what) in enumerate(
        [(loader, "an earlier load"), (app, "an unused lookup and reload_schema_state()")], 2
    ):
        try:
            columns = ["id", "dose", "note"]
            await db.copy_records_to_table("rx", records=[(number, 60, "")], columns=columns)
        except asyncpg.InvalidCachedStatementError as error:
            wrong.append(f"after {what}, a load that names its columns: {error.detail}")
        await db.close()
    return wrong


def check() -> list[str]:
    with Cluster() as c:
        return asyncio.run(load(c))


run(check)
