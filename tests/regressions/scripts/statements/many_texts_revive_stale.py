"""A direct client that has used many texts saves a wrong value after it is told two forms.

Promise: clients.md: its next binary use ends its connection. "A table of the same name under another search_path counts too."
Steps: asyncpg with no cache prepares an insert under one path, and 1,600 other texts. It prepares the insert where the
column is numeric, and runs the older statement with 5. The other texts come before or after the second description,
which is under another path or follows a rolled-back ALTER. Or 12,000 texts name a table that is rolled back.
Expected: 5, or the end of the connection. A client whose two tables are alike is served. Got: 0.00000 is saved.
CONTROL=1 prepares 10 other texts.
"""

import asyncio
import os
from typing import Any

from rig import Cluster, run
from sharing import asyncpg, connect_plainly

INSERT = "INSERT INTO rx VALUES ($1)"
CONTROL = os.environ.get("CONTROL") == "1"


async def take(step: str, db: Any, old: list[Any]) -> None:
    if step == "describe":
        old.append(await db.prepare(INSERT))
    elif step == "texts":
        for n in range(10 if CONTROL else 1600):
            await db.prepare(f"SELECT {n} AS a")
    elif step == "own texts":
        await db.execute("BEGIN; CREATE TABLE own (a int)")
        for n in range(10 if CONTROL else 12_000):
            await db.prepare(f"SELECT a, {n} FROM own")
        await db.execute("ROLLBACK")
    else:
        await db.execute(step)


async def work(c: Cluster) -> list[str]:
    admin, wrong = c.connect(), []
    for schema, kind in ("north", "bigint"), ("east", "bigint"), ("south", "numeric"):
        admin.execute(f"CREATE SCHEMA {schema}; CREATE TABLE {schema}.rx (dose {kind})")
    north, east, south = (f"SET search_path = {it}" for it in ("north", "east", "south"))
    alter = "BEGIN; DROP TABLE rx; CREATE TABLE rx (dose bigint)"
    cases = [
        (False, [north, "describe", "texts", south, "describe"]),
        (False, [north, "describe", south, "describe", "texts"]),
        (False, [east, "texts", north, "describe", "texts", south, "texts", "describe", "texts"]),
        (False, [south, alter, "describe", "ROLLBACK", "texts", "describe"]),
        (False, [north, "describe", "own texts", south, "describe"]),
        (True, [north, "describe", "texts", east, "describe", "texts"]),
    ]
    for is_served, steps in cases:
        db, old = await connect_plainly(c, c.ports["proj1"], statement_cache_size=0), []
        for step in steps:
            await take(step, db, old)
        try:
            await old[0].fetch(5)
        except (asyncpg.PostgresError, asyncpg.InterfaceError, ConnectionError) as error:
            if is_served or not db.is_closed() and "57P01" != getattr(error, "sqlstate", None):
                wrong.append(f"{steps}: {error!r}")
        for (dose,) in admin.execute("DELETE FROM south.rx WHERE dose <> 5 RETURNING dose"):
            wrong.append(f"5 was saved as {dose} after {steps}")
    return wrong


def check() -> list[str]:
    with Cluster() as c:
        return asyncio.run(work(c))


run(check)
