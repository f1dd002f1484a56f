"""With asyncpg, a true repeat gets 0A000 on every try, since it is described with columns that it will not have.

Steps: send each request, and then three times more on new connections.
(a) A transaction under an id adds a column, and then has UPDATE ... RETURNING *.
(b) SET the id; a lone SELECT *; a lone INSERT. Another session adds a column after the first try.
Expected, and so in 0.3.0: each repeat succeeds. Got: 0A000 each time, though the first try has committed.
With CONTROL=1 the statements name a column that does not change.
"""

import asyncio
import os

import asyncpg
from psycopg.conninfo import conninfo_to_dict
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"


async def connect(c: Cluster) -> asyncpg.Connection:
    login = conninfo_to_dict(c.url)
    return await asyncpg.connect(
        host="127.0.0.1",
        port=c.ports["proj1"],
        user=login["user"],
        password=login["password"],
        ssl="require",
    )


COLUMNS = "id" if CONTROL else "*"


async def migration(db: asyncpg.Connection) -> None:
    async with db.transaction():
        await db.execute("SET LOCAL daybook.request_id = 'migration'")
        await db.execute("ALTER TABLE rx ADD note text")
        await db.fetch(f"UPDATE rx SET id = 2 RETURNING {COLUMNS}")


async def look_then_write(db: asyncpg.Connection) -> None:
    await db.execute("SET daybook.request_id = 'fill'")
    await db.fetch(f"SELECT {COLUMNS} FROM rx")
    await db.execute("INSERT INTO fills VALUES ($1)", 1)


async def compare(c: Cluster) -> list[str]:
    admin, wrong = c.connect(), []
    admin.execute(
        "CREATE TABLE rx (id int PRIMARY KEY); INSERT INTO rx VALUES (1); CREATE TABLE fills (rx int)"
    )
    for request in migration, look_then_write:
        await request(await connect(c))
        if request is look_then_write:
            admin.execute("ALTER TABLE rx ADD other int")
        errors = []
        for _ in range(3):
            try:
                await request(await connect(c))
            except asyncpg.PostgresError as error:
                errors.append(error.sqlstate)
        if errors:
            wrong.append(f"{request.__name__}: three repeats of a committed request got {errors}")
    return wrong


def check() -> list[str]:
    with Cluster() as c:
        return asyncio.run(compare(c))


run(check)
