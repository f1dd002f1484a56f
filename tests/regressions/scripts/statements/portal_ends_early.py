"""After one failed fetch, a portal says that it has no more rows.

Steps: in a transaction, open a driver's cursor (a portal) over 60,000 rows. Fetch inside a savepoint.
One fetch fails: (a) it times out and is cancelled, or (b) another statement has just failed, so it gets
`25P02`. Return to the savepoint, and go on fetching. JDBC's `setFetchSize` shows (b) too.
Expected: every row, or an error. PostgreSQL gives an error for (a), and every row for (b).
Got: `SELECT 0`, so the client takes the rows so far for the whole answer, and the transaction commits.
"""

import asyncio
import contextlib

import asyncpg
from psycopg.conninfo import conninfo_to_dict
from rig import Cluster, run

ROWS = 60_000
QUERY = "SELECT id, md5(repeat(id::text, 1000)) FROM rx"
# A fetch that ends before its cancel comes does not fail, and the driver throws its rows away.
SLOW = f"{QUERY} WHERE pg_sleep(CASE id WHEN {ROWS // 2} THEN 20 ELSE 0 END)::text = ''"


async def timed_out(db: asyncpg.Connection, cursor: asyncpg.cursor.Cursor) -> int:
    return len(await cursor.fetch(ROWS, timeout=0.5))


async def after_an_error(db: asyncpg.Connection, cursor: asyncpg.cursor.Cursor) -> int:
    with contextlib.suppress(asyncpg.UniqueViolationError):
        await db.execute("INSERT INTO rx VALUES (1)")
    return len(await cursor.fetch(100))


async def compare(db: asyncpg.Connection) -> list[str]:
    await db.execute(
        f"CREATE TABLE rx (id INT PRIMARY KEY); INSERT INTO rx SELECT generate_series(1, {ROWS})"
    )
    wrong = []
    for failing_fetch, query in (timed_out, SLOW), (after_an_error, QUERY):
        with contextlib.suppress(asyncpg.PostgresError):
            async with db.transaction():
                cursor = await db.cursor(query)
                count = len(await cursor.fetch(100))
                with contextlib.suppress(TimeoutError, asyncpg.PostgresError):
                    async with db.transaction():
                        count += await failing_fetch(db, cursor)
                while rows := await cursor.fetch(10_000):
                    count += len(rows)
            if count != ROWS:
                wrong.append(
                    f"{failing_fetch.__name__}: it ended with no error after {count} of {ROWS} rows"
                )
    return wrong


async def connect_and_compare(c: Cluster) -> list[str]:
    login = conninfo_to_dict(c.url)
    db = await asyncpg.connect(
        host="127.0.0.1",
        port=c.ports["proj1"],
        user=login["user"],
        password=login["password"],
        ssl="require",
    )
    wrong = await compare(db)
    await db.close()
    return wrong


def check() -> list[str]:
    with Cluster() as c:
        return asyncio.run(connect_and_compare(c))


run(check)
