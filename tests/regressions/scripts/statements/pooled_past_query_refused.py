"""asyncpg runs `SELECT * ... AS OF POSITION $1` at the newest position, under the name that PgBouncer 1.21 or later gives it.
A column was added earlier. Expected: the row, which fits the description just sent. Got: 0A000 for good. CONTROL=1 uses another name.
"""

import asyncio
import os

import asyncpg
from psycopg.conninfo import conninfo_to_dict
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"


async def connect(c: Cluster, **options: int) -> asyncpg.Connection:
    login = conninfo_to_dict(c.conninfo())
    return await asyncpg.connect(
        host="127.0.0.1",
        port=c.ports["proj1"],
        user=login["user"],
        password=login["password"],
        ssl="require",
        **options,
    )


async def load(c: Cluster) -> list[str]:
    admin = c.connect()
    admin.execute("CREATE TABLE rx (id int PRIMARY KEY, dose int)")
    admin.execute("ALTER TABLE rx ADD note text")
    [(at,)] = admin.execute("INSERT INTO rx VALUES (1, 30) RETURNING _position")
    db = await connect(c)
    name = "direct_1" if CONTROL else "PGBOUNCER_1"
    query = await db.prepare("SELECT * FROM rx AS OF POSITION $1", name=name)
    try:
        await query.fetch(at)
    except asyncpg.InvalidCachedStatementError as error:
        return [f"a new connection, at the newest position: {error.detail}"]
    return []


def check() -> list[str]:
    with Cluster() as c:
        return asyncio.run(load(c))


run(check)
