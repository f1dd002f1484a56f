"""After ADD COLUMN, a cached `SELECT *` fails for as long as its connection lives.

JDBC and asyncpg cache statements by their text, and the application cannot prepare one again. They do that
themselves when `0A000` comes with the routine `RevalidateCachedQuery`, a field that Daybook leaves out.
Steps: with asyncpg, run a query, add a column, and run it five more times.
Expected: as on PostgreSQL, at most one fails. Got: all fail, on every connection of a pool.
"""

import asyncio

import asyncpg
from psycopg.conninfo import conninfo_to_dict
from rig import Cluster, run


async def compare(db: asyncpg.Connection) -> list[str]:
    await db.execute("CREATE TABLE stock (id INT PRIMARY KEY); INSERT INTO stock VALUES (1)")
    await db.fetch("SELECT * FROM stock WHERE id = $1", 1)
    await db.execute("ALTER TABLE stock ADD note TEXT")
    errors = []
    for _ in range(5):
        try:
            await db.fetch("SELECT * FROM stock WHERE id = $1", 1)
        except asyncpg.PostgresError as error:
            errors.append(error.sqlstate)
    return [f"{len(errors)} of 5 later executions failed: {errors}"] if len(errors) > 1 else []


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
