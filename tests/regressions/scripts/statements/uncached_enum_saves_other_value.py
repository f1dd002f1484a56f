"""With statement_cache_size=0 and an enum column, an ALTER between Describe and the data saves another value.

Steps: asyncpg has a load or an INSERT described, and looks the enum up. An int column is replaced by a real. The data is sent.
The subclass and the generator only fix the moment of the ALTER. The driver's messages are its own.
Expected: 60, or 0A000. Got: 8.4e-44. CONTROL=1 has text in place of the enum.
"""

import asyncio
import os

from rig import Cluster, run
from sharing import asyncpg, connect_plainly, outcome

CONTROL = os.environ.get("CONTROL") == "1"


async def work(c: Cluster) -> list[str]:
    admin, port = c.connect(), c.ports["proj1"]
    admin.execute("CREATE TYPE form AS ENUM ('pill')")
    for table in ("loaded", "inserted"):
        admin.execute(f"CREATE TABLE {table} (form {'text' if CONTROL else 'form'}, dose int)")

    class Slow(asyncpg.Connection):
        async def _prepare(self, *args, **options):
            statement = await super()._prepare(*args, **options)
            admin.execute("ALTER TABLE loaded DROP dose, ADD dose real")
            return statement

    db = await connect_plainly(c, port, statement_cache_size=0, connection_class=Slow)
    await outcome(db.copy_records_to_table("loaded", records=[("pill", 60)]))

    def rows():
        admin.execute("ALTER TABLE inserted DROP dose, ADD dose real")
        yield "pill", 60

    db = await connect_plainly(c, port, statement_cache_size=0)
    await outcome(db.executemany("INSERT INTO inserted VALUES ($1, $2)", rows()))
    return [
        f"60 was {table} as {dose}"
        for table in ("loaded", "inserted")
        for (dose,) in admin.execute(f"SELECT dose FROM {table} WHERE dose <> 60")
    ]


def check() -> list[str]:
    with Cluster() as c:
        return asyncio.run(work(c))


run(check)
