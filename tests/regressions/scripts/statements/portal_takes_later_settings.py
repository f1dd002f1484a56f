"""A driver's cursor answers as of another position than the one that it was opened at.

Steps: in one transaction, `SET LOCAL daybook.as_of_position` to an old position and open a cursor. Set it to a later one and
open a second. Then fetch from both. The cursors are the protocol's portals: asyncpg's `await db.cursor(...)` sends Bind, and
`fetch` sends Execute. The second case opens one cursor on the present, and looks at the past before it fetches.
Expected: each cursor has the rows of the position in force when it was opened, as with DECLARE, or a refusal.
PostgreSQL fixes a portal's snapshot at Bind.
Got: each has the rows of the position in force at its first fetch. So the two states compare as equal, with no error.
"""

import asyncio

import asyncpg
from psycopg.conninfo import conninfo_to_dict
from rig import Cluster, run

QUERY = "SELECT drug FROM rx"


async def compare(c: Cluster) -> list[str]:
    password = conninfo_to_dict(c.url)["password"]
    db = await asyncpg.connect(
        host="127.0.0.1", port=c.ports["proj1"], user="admin", password=password, ssl="require"
    )
    await db.execute("CREATE TABLE rx (id int PRIMARY KEY, drug text)")
    then = await db.fetchval("INSERT INTO rx VALUES (1, 'warfarin') RETURNING _position")
    now = await db.fetchval("UPDATE rx SET drug = 'aspirin' RETURNING _position")

    async def two_positions() -> list[str]:
        await db.execute(f"SET LOCAL daybook.as_of_position = {then}")
        old = await db.cursor(QUERY)
        await db.execute(f"SET LOCAL daybook.as_of_position = {now}")
        new = await db.cursor(QUERY)
        return [(await cursor.fetchrow())["drug"] for cursor in (old, new)]

    async def present_and_past() -> list[str]:
        present = await db.cursor(QUERY)
        await db.execute(f"SET LOCAL daybook.as_of_position = {then}")
        return [await db.fetchval(QUERY), (await present.fetchrow())["drug"]]

    wrong = []
    for case in (two_positions, present_and_past):
        try:
            async with db.transaction():
                got = await case()
        except asyncpg.PostgresError:
            continue
        if got != ["warfarin", "aspirin"]:
            wrong.append(f"{case.__name__}: expected warfarin then and aspirin now, got {got}")
    await db.close()
    return wrong


def check() -> list[str]:
    with Cluster() as c:
        return asyncio.run(compare(c))


run(check)
