"""The documented safe retry is refused when the driver adds a catalog query of its own to one of the tries.

asyncpg looks up an array type, and JDBC a type such as JSONB, the first time that a connection meets it. The
query runs inside the application's transaction, so it counts among the request's statements.
Steps: run one transaction under a request id on a connection that has run it before, as from a pool. Send
exactly the same again on a new connection, as after `40003` or a lost connection.
Expected: the first results and position (docs/transactions.md).
Got: `22023`, "was used for different statements". The application gets an error for a write that committed.
"""

import asyncio

import asyncpg
from psycopg.conninfo import conninfo_to_dict
from rig import Cluster, run


async def dispense(db: asyncpg.Connection, request_id: str) -> str:
    async with db.transaction():
        await db.execute("SELECT set_config('daybook.request_id', $1, true)", request_id)
        return str(await db.execute("UPDATE rx SET fills = fills + 1 WHERE id = ANY ($1)", [1, 2]))


async def compare(c: Cluster) -> list[str]:
    login = conninfo_to_dict(c.url)
    used, new = [
        await asyncpg.connect(
            host="127.0.0.1",
            port=port,
            user=login["user"],
            password=login["password"],
            ssl="require",
        )
        for port in (c.ports["proj1"], c.ports["proj2"])
    ]
    await used.execute(
        "CREATE TABLE rx (id INT PRIMARY KEY, fills INT); INSERT INTO rx VALUES (1, 0), (2, 0)"
    )
    await dispense(used, "monday")
    first = await dispense(used, "tuesday")
    try:
        repeat = await dispense(new, "tuesday")
    except asyncpg.PostgresError as error:
        repeat = f"{error.sqlstate} {error.message}"
    fills = await used.fetchval("SELECT max(fills) FROM rx")
    await used.close()
    await new.close()
    return (
        []
        if (repeat, fills) == (first, 2)
        else [f"the first try: {first}; its repeat: {repeat}; fills: {fills}"]
    )


def check() -> list[str]:
    with Cluster(projections=2) as c:
        return asyncio.run(compare(c))


run(check)
