"""asyncpg has loaded a table, whose column is then widened. A request catches a duplicate in a savepoint and is rolled back.
Its retry gets YD004, and under the next id goes on to a binary COPY. Expected: 60 is saved, or 0A000, and never 0. CONTROL=1 leaves out the first try.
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
    admin.execute("CREATE TABLE batches (id int PRIMARY KEY); INSERT INTO batches VALUES (1)")
    await db.copy_records_to_table("doses", records=[(1, 30)])
    admin.execute("ALTER TABLE doses ALTER dose TYPE numeric")

    async def begin(request_id: str) -> None:
        await db.execute("BEGIN")
        await db.execute(f"SET LOCAL daybook.request_id = '{request_id}'")
        await db.execute("INSERT INTO batches VALUES (2)")
        await db.execute("SAVEPOINT s")
        with contextlib.suppress(asyncpg.UniqueViolationError):
            await db.execute("INSERT INTO batches VALUES (1)")
        await db.execute("ROLLBACK TO s")

    request_id = "load-2"
    if not CONTROL:
        await begin(request_id)
        await db.execute("ROLLBACK")
        try:
            await begin(request_id)
            return ["a second try was let in under a reserved id"]
        except asyncpg.PostgresError as error:
            assert error.sqlstate == "YD004", error
            request_id = error.detail
        await db.execute("ROLLBACK")
    await begin(request_id)
    with contextlib.suppress(asyncpg.InvalidCachedStatementError):
        await db.copy_records_to_table("doses", records=[(2, 60)])
        await db.execute("COMMIT")
    await db.close()
    saved = admin.execute("SELECT dose::float8 FROM doses WHERE id = 2").fetchall()
    return [] if saved in ([], [(60,)]) else [f"sent 60, it committed, and the table has {saved}"]


def check() -> list[str]:
    with Cluster() as c:
        return asyncio.run(load(c))


run(check)
