"""A driver's cursor gives no rows and no error, because its query's error went to an unrelated write.

Steps: in a transaction, open a cursor with asyncpg, which sends Bind, on a query that fails at row 4,000. Under a savepoint,
insert into another table. Return to the savepoint if that fails. Then fetch from the cursor, for the first time.
Expected: the INSERT succeeds and the fetch fails, as in PostgreSQL. At the least, the fetch fails.
Got: the INSERT fails with the query's 22012. The fetch then succeeds with no rows, which a client takes for the answer.
"""

import asyncio
import contextlib

import asyncpg
from psycopg.conninfo import conninfo_to_dict
from rig import Cluster, run


async def fetch_after_write(c: Cluster) -> list[str]:
    password = conninfo_to_dict(c.url)["password"]
    db = await asyncpg.connect(
        host="127.0.0.1", port=c.ports["proj1"], user="admin", password=password, ssl="require"
    )
    await db.execute("CREATE TABLE t (a int PRIMARY KEY); CREATE TABLE other (a int)")
    await db.execute("INSERT INTO t SELECT generate_series(1, 5000)")
    wrong = []
    with contextlib.suppress(asyncpg.PostgresError):
        async with db.transaction():
            cursor = await db.cursor("SELECT a, 1 / (4000 - a) FROM t ORDER BY a")
            with contextlib.suppress(asyncpg.PostgresError):
                async with db.transaction():
                    await db.execute("INSERT INTO other VALUES (1)")
            rows = await cursor.fetch(6000)
            wrong.append(
                f"expected an error from the fetch, got the end of the result after {len(rows)} rows"
            )
    await db.close()
    return wrong


def check() -> list[str]:
    with Cluster() as c:
        return asyncio.run(fetch_after_write(c))


run(check)
