"""A transaction calls `setval`. Another session widens INT to NUMERIC, and only then asyncpg prepares an INSERT
of 1.5. It must be saved as 1.5 or refused, and so must the connection's later ones.
`CONTROL=1` leaves out the `setval`.
"""

import asyncio
import contextlib
import os
from decimal import Decimal

import asyncpg
import psycopg
from psycopg.conninfo import conninfo_to_dict
from rig import Cluster, run

INSERT = "INSERT INTO fill VALUES ($1, $2)"
SENT = {1: Decimal("1.5"), 2: Decimal("2.5")}


async def write(c: Cluster, admin: psycopg.Connection) -> None:
    login = conninfo_to_dict(c.conninfo())
    db = await asyncpg.connect(
        host="127.0.0.1",
        port=c.ports["proj1"],
        user=login["user"],
        password=login["password"],
        ssl="require",
    )
    with contextlib.suppress(asyncpg.PostgresError):
        async with db.transaction():
            if not os.environ.get("CONTROL"):
                await db.execute("SELECT setval('batches_id_seq', 100)")
            admin.execute("ALTER TABLE fill ALTER dose TYPE numeric")
            await db.execute(INSERT, 1, SENT[1])
    await db.execute(INSERT, 2, SENT[2])
    await db.close()


def check() -> list[str]:
    with Cluster() as c:
        db = c.connect()
        db.execute("CREATE TABLE fill (id int PRIMARY KEY, dose int)")
        db.execute("CREATE TABLE batches (id serial PRIMARY KEY)")
        asyncio.run(write(c, db))
        saved = db.execute("SELECT id, dose FROM fill")
        return [f"{SENT[key]} was saved as {dose}" for key, dose in saved if dose != SENT[key]]


run(check)
