"""A transaction reads any table. Another session then widens a column, and the transaction loads it
with asyncpg's `copy_records_to_table`. The values must be saved as sent, or the load and its retry refused until the driver reloads.
`CONTROL=1` leaves out the first read.
"""

import asyncio
import os

import asyncpg
from psycopg.conninfo import conninfo_to_dict
from rig import Cluster, run

CASES = [("bigint", "numeric", 60), ("int", "text", 1094861636)]


async def load(c: Cluster, old: str, new: str, value: int) -> list[str]:
    admin, table = c.connect(), f"doses_{old}"
    admin.execute(f"CREATE TABLE {table} (id int PRIMARY KEY, dose {old})")
    login = conninfo_to_dict(c.conninfo())
    db = await asyncpg.connect(
        host="127.0.0.1",
        port=c.ports["proj1"],
        user=login["user"],
        password=login["password"],
        ssl="require",
    )
    try:
        async with db.transaction():
            if not os.environ.get("CONTROL"):
                await db.fetchval("SELECT count(*) FROM pharmacies")
            admin.execute(f"ALTER TABLE {table} ALTER dose TYPE {new}")
            await db.copy_records_to_table(table, records=[(1, value)], columns=["id", "dose"])
    except (asyncpg.PostgresError, TypeError):
        try:
            await db.copy_records_to_table(table, records=[(1, value)], columns=["id", "dose"])
        except (asyncpg.PostgresError, TypeError):
            await db.reload_schema_state()
            await db.copy_records_to_table(table, records=[(1, str(value))], columns=["id", "dose"])
    finally:
        await db.close()
    saved = [dose for (dose,) in admin.execute(f"SELECT dose::text FROM {table}")]
    if saved == [str(value)]:
        return []
    return [f"{old} to {new}: sent {value}, the commit succeeded, and the table has {saved}"]


def check() -> list[str]:
    with Cluster() as c:
        c.connect().execute("CREATE TABLE pharmacies (id int PRIMARY KEY)")
        return [line for case in CASES for line in asyncio.run(load(c, *case))]


run(check)
