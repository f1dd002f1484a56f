"""asyncpg with `statement_cache_size=0` has learnt a table's types, and a column becomes numeric before its COPY.
Expected: 60 is saved as 60, or refused, and the next load works. CONTROL=1 widens the column first.
"""

import asyncio
import contextlib
import os
from typing import Any

import asyncpg
from psycopg.conninfo import conninfo_to_dict
from rig import Cluster, run

WIDEN = "ALTER TABLE doses ALTER dose TYPE numeric"


async def load(c: Cluster) -> list[str]:
    admin, due = c.connect(options="-c daybook.wait_limit=60s"), [WIDEN]
    admin.execute("CREATE TABLE doses (id int, dose bigint)")
    if os.environ.get("CONTROL") == "1":
        admin.execute(due.pop())

    class Overtaken(asyncpg.Connection):
        async def _prepare(self, *args: Any, **options: Any) -> Any:
            described = await super()._prepare(*args, **options)
            if due:
                admin.execute(due.pop())
            return described

    login = conninfo_to_dict(c.conninfo())
    db = await asyncpg.connect(
        **{key: login[key] for key in ("host", "port", "user", "password")},
        ssl="require",
        statement_cache_size=0,
        connection_class=Overtaken,
        server_settings={"daybook.wait_limit": "60s"},
    )
    acknowledged = []
    with contextlib.suppress(asyncpg.SerializationError, asyncpg.FeatureNotSupportedError):
        await db.copy_records_to_table("doses", records=[(1, 60)])
        acknowledged.append((1, 60))
    assert not due, "the driver did not ask for the types"
    await db.copy_records_to_table("doses", records=[(2, 60)])
    acknowledged.append((2, 60))
    saved = admin.execute("SELECT id, dose::float8 FROM doses ORDER BY id").fetchall()
    return [f"{acknowledged} were acknowledged, and the table has {saved}"] * (
        saved != acknowledged
    )


def check() -> list[str]:
    with Cluster() as c:
        return asyncio.run(load(c))


run(check)
