"""A client that has a text described again, and then runs its older statement, saves no other value (P107).

Steps: asyncpg holds a statement from `prepare()`, behind a newer PgBouncer or with no cache. The column's type changes.
It runs the same text by `execute()`, and then the statement that it holds, in the same transaction or not.
Expected: the value or nothing is saved, and the text works on the next connection. Got: 60 was saved as 0.
CONTROL=1 changes no type.
"""

import asyncio
import contextlib
import itertools
import os
from decimal import Decimal

from rig import Cluster, run
from sharing import asyncpg, connect, connect_plainly, sharing_pgbouncer

CONTROL = os.environ.get("CONTROL") == "1"
# The types, a value of the old one, one that only the new has, and one with the old one's length.
CHANGES = [
    ("bigint", "numeric", 60, Decimal("2.5"), Decimal("0.00")),
    ("int", "text", 0x31323334, "seven", "1234"),
]


async def work(c: Cluster, port: int) -> list[str]:
    admin, wrong = c.connect(), []
    cases = itertools.product(CHANGES, [False, True], [False, True])
    for n, ((old, new, held, plain, alike), is_pooled, is_in_block) in enumerate(cases):

        async def client(is_pooled: bool = is_pooled):
            if is_pooled:
                return await connect(c, port)
            return await connect_plainly(c, c.ports["proj1"], statement_cache_size=0)

        admin.execute(f"CREATE TABLE rx{n} (id int PRIMARY KEY, dose {old})")
        sql, db = f"INSERT INTO rx{n} VALUES ($1, $2)", await client()
        insert = await db.prepare(sql, name=None if is_pooled else "")
        await insert.fetch(1, held)
        if CONTROL:
            plain = alike = held
        else:
            admin.execute(f"ALTER TABLE rx{n} ALTER dose TYPE {new}")
        await db.execute("BEGIN" if is_in_block else "SELECT")
        with contextlib.suppress(*([] if CONTROL else [asyncpg.ConnectionDoesNotExistError])):
            await db.execute(sql, 2, plain)
            if not is_pooled:
                await db.execute(sql, 3, alike)
        with contextlib.suppress(asyncpg.PostgresError, asyncpg.InterfaceError):
            await insert.fetch(4, held)
            await db.execute("COMMIT")
        db.terminate()
        db = await client()
        await db.execute(sql, 5, alike)
        await db.close()
        meant = dict(enumerate(map(str, [held, plain, alike, held, alike]), 1))
        for key, dose in admin.execute(f"SELECT id, dose::text FROM rx{n}"):
            wrong += [f"rx{n}: {meant[key]} was saved as {dose}"] * (dose != meant[key])
    return wrong


def check() -> list[str]:
    with Cluster() as c, sharing_pgbouncer(c) as port:
        return asyncio.run(work(c, port))


run(check)
