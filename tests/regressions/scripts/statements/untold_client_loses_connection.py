"""asyncpg with no cache, on a direct connection, is thrown out for a right argument long after an ALTER.

Steps: connect with statement_cache_size=0, with no pooler. Run any query with a parameter. Another session changes
`zip` from INT to TEXT. Only then does the client first prepare its INSERT, and run it twice with '0150'.
Expected: the row is saved, as on 0.5.0 and the build before. The client was never told the old type.
Got: FATAL 0A000, and the connection and its open transaction are gone.
So for a plain execute() that first meets a type such as an enum's array, and for any asyncpg behind PgBouncer 1.21 (by sharing.py).
CONTROL=1 connects after the ALTER.
"""

import asyncio
import os

import asyncpg
from rig import Cluster, run

CASES = [
    ("int", "text", "0150"),
    ("bigint", "text", "AB123456"),
    ("boolean", "text", "Y"),
    ("bytea", "text", "any text"),
]


async def work(c: Cluster) -> list[str]:
    wrong, admin = [], c.connect()
    admin.execute("CREATE TABLE other (n int)")
    for n, (old, new, value) in enumerate(CASES):
        admin.execute(f"CREATE TABLE t{n} (v {old})")
        alter = f"ALTER TABLE t{n} ALTER v TYPE {new}"
        if os.environ.get("CONTROL") == "1":
            admin.execute(alter)
        db = await asyncpg.connect(c.url.split("?")[0], ssl="require", statement_cache_size=0)
        await db.fetchval("SELECT count(*) FROM other WHERE n = $1", 1)
        admin.execute(alter)
        try:
            insert = await db.prepare(f"INSERT INTO t{n} VALUES ($1)")
            await insert.fetch(value)
            await insert.fetch(value)
        except (asyncpg.PostgresError, asyncpg.InterfaceError) as error:
            await asyncio.sleep(0.1)
            wrong.append(f"{old} to {new}, {value!r}: {error!r:.110}; closed: {db.is_closed()}")
        db.terminate()
    return wrong


def check() -> list[str]:
    with Cluster() as c:
        return asyncio.run(work(c))


run(check)
