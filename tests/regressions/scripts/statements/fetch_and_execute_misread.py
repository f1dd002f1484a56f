"""A prepared `FETCH` or `EXECUTE` sends rows of other types than it was described with.

Steps: `code` is INTEGER 30 at one position, and TEXT 'ABCD' at a later one. With asyncpg, which keeps each
statement's first description, read both positions through a cursor of one name. Then do the same through
`PREPARE`, with the schema changing between two runs of one `EXECUTE`.
Expected: 'ABCD', or `0A000` as docs/transactions.md promises to "a client that relies on the first description".
Got: the integer 1094861636, and no error.
"""

import asyncio

import asyncpg
from psycopg.conninfo import conninfo_to_dict
from rig import Cluster, run


async def compare(c: Cluster) -> list[str]:
    login, wrong = conninfo_to_dict(c.url), []
    db = await asyncpg.connect(
        host="127.0.0.1",
        port=c.ports["proj1"],
        user=login["user"],
        password=login["password"],
        ssl="require",
    )

    async def by_cursor(position: int) -> object:
        async with db.transaction():
            await db.execute(
                f"DECLARE audit CURSOR FOR SELECT code FROM rx AS OF POSITION {position}"
            )
            return await db.fetchval("FETCH 100 FROM audit")

    await db.execute("CREATE TABLE rx (id INT PRIMARY KEY, code INT)")
    before = await db.fetchval("INSERT INTO rx VALUES (1, 30) RETURNING _position")
    await db.execute("PREPARE lookup AS SELECT code FROM rx")
    assert await db.fetchval("EXECUTE lookup") == 30
    await db.execute("ALTER TABLE rx ALTER code TYPE TEXT")
    after = await db.fetchval("UPDATE rx SET code = 'ABCD' RETURNING _position")
    assert await by_cursor(before) == 30

    for name, read in (
        ("FETCH", lambda: by_cursor(after)),
        ("EXECUTE", lambda: db.fetchval("EXECUTE lookup")),
    ):
        try:
            if (got := await read()) != "ABCD":
                wrong.append(f"{name}: expected 'ABCD' or 0A000, got {got!r}")
        except asyncpg.FeatureNotSupportedError:
            pass
    await db.close()
    return wrong


def check() -> list[str]:
    with Cluster() as c:
        return asyncio.run(compare(c))


run(check)
