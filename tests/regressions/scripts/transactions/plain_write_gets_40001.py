"""A lone INSERT with no id, no lock and no conflict gets 40001, because an earlier write of that text got 0A000.

Steps: asyncpg's prepare(), which is never retried unasked, gets 0A000 under a reason. The session does other work,
and later inserts another row with the same text, in one piece and with no label.
Expected (P11): 40001 only if the client had seen a result that changed, or lost a lock.
With CONTROL=1 the failed write has no reason.
"""

import asyncio
import os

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
    for n in range(20):
        await db.execute(f"INSERT INTO t VALUES ({100 + n}, 'other work')")
        await db.fetch("SELECT count(*) FROM t")
    await asyncio.sleep(5)
    try:
        await db.fetch(SQL, 11)
    except asyncpg.SerializationError as error:
        return [f"a new lone INSERT, 40 statements and 5 s later, got 40001: {error.message}"]
    return []


def check() -> list[str]:
    with Cluster() as c:
        return asyncio.run(compare(c))


run(check)
