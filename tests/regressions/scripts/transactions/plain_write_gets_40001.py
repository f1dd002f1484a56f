"""asyncpg's prepare(), which is never retried unasked, gets 0A000 under a reason from a plain SET. The session goes on to other work.

Expected: its next write gets 55000. After RESET, none is refused, not even a later one of that text, and none has the reason.
With CONTROL=1 the failed write has no reason.
"""

import asyncio
import os
from contextlib import suppress

import asyncpg
from psycopg.conninfo import conninfo_to_dict
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"
SQL = "INSERT INTO t (patient) VALUES ($1) RETURNING *"


async def compare(c: Cluster) -> list[str]:
    login = conninfo_to_dict(c.url)
    db = await asyncpg.connect(
        host="127.0.0.1",
        port=c.ports["proj1"],
        user=login["user"],
        password=login["password"],
        ssl="require",
    )
    await db.execute("CREATE TABLE t (patient int)")
    statement = await db.prepare(SQL)
    c.connect().execute("ALTER TABLE t ADD note text")
    if not CONTROL:
        await db.execute("SET daybook.reason = 'for patient 10'")
    try:
        await statement.fetch(10)
        raise AssertionError("expected 0A000")
    except asyncpg.FeatureNotSupportedError:
        pass
    if not CONTROL:
        with suppress(asyncpg.ObjectNotInPrerequisiteStateError):
            await db.execute("INSERT INTO t VALUES (99, 'other work')")
            return ["a write with no reason was taken before RESET"]
        await db.execute("RESET daybook.reason")
    for n in range(20):
        await db.execute(f"INSERT INTO t VALUES ({100 + n}, 'other work')")
        await db.fetch("SELECT count(*) FROM t")
    await asyncio.sleep(5)
    try:
        await db.fetch(SQL, 11)
    except asyncpg.SerializationError as error:
        return [f"a new lone INSERT, 40 statements and 5 s later, got 40001: {error.message}"]
    saved = tuple(await db.fetchrow("SELECT count(*), count(_reason) FROM t"))
    return [f"21 writes with no reason left (rows, reasons) = {saved}"] * (saved != (21, 0))


def check() -> list[str]:
    with Cluster() as c:
        return asyncio.run(compare(c))


run(check)
