"""A portal over `EXECUTE name` still answers under later settings, and sees later writes (W7).

Steps: open an asyncpg cursor over EXECUTE. Then set daybook.as_of_position, or insert a row. Fetch.
Expected: the count when it was opened, as docs/clients.md says. Got: the count at the other position.
With CONTROL=1 the cursor is over the query itself.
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


QUERY = "SELECT count(*) FROM rx"


async def compare(c: Cluster) -> list[str]:
    db, wrong = await connect(c), []
    await db.execute("CREATE TABLE rx (id int PRIMARY KEY)")
    past = await db.fetchval("INSERT INTO rx VALUES (1) RETURNING _position")
    await db.execute(f"INSERT INTO rx VALUES (2); PREPARE q AS {QUERY}")
    for later in f"SET LOCAL daybook.as_of_position = {past}", "INSERT INTO rx VALUES (3)":
        async with db.transaction():
            cursor = await db.cursor(QUERY if CONTROL else "EXECUTE q")
            await db.execute(later)
            [(count,)] = await cursor.fetch(1)
        if count != 2:
            wrong.append(f"opened over 2 rows; after {later!r} it counts {count}")
    return wrong


def check() -> list[str]:
    with Cluster() as c:
        return asyncio.run(compare(c))


run(check)
