"""asyncpg loads a table, a migration makes a VARCHAR column TEXT, and the same connection loads again, three times.
Both types have the same bytes, so every load should be saved. CONTROL=1 makes it a longer VARCHAR.
"""

import asyncio
import os

import asyncpg
from rig import Cluster, run

TYPE = "VARCHAR(80)" if os.environ.get("CONTROL") == "1" else "TEXT"


async def load(c: Cluster) -> list[str]:
    wrong, admin, db = [], c.connect(), await asyncpg.connect(c.url)
    admin.execute("CREATE TABLE rx (id int PRIMARY KEY, note VARCHAR(40))")
    await db.copy_records_to_table("rx", records=[(0, "first")])
    admin.execute(f"ALTER TABLE rx ALTER note TYPE {TYPE}")
    for key, columns in (1, None), (2, None), (3, ["id", "note"]):
        try:
            await db.copy_records_to_table("rx", records=[(key, "later")], columns=columns)
        except asyncpg.PostgresError as error:
            wrong.append(f"load {key}, columns={columns}: {error.sqlstate} {error.message}")
    await db.close()
    return wrong


def check() -> list[str]:
    with Cluster() as c:
        return asyncio.run(load(c))


run(check)
