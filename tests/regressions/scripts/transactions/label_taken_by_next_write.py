"""After 0A000, the next write with the same text takes the failed one's request id and reason. It can be lost.

Steps: asyncpg's prepare(), which is never retried unasked, gets 0A000 under an id and a reason. The session goes on
to another write of the same text, with no id and no reason: (a) with other arguments; (b) with the same, after the
failed request has been sent again on another connection, as a pool does.
Expected: that write is saved with no reason, as in 0.3.0, and the failed request can be sent again.
Got: (a) it is saved under the other's reason, and the other gets 22023; (b) it is acknowledged, and not written.
Both are fixed, but (b) now gets 40001: see own_retry_writes_twice. label_not_passed_on checks the rest.
With CONTROL=1 the session sends SELECT 1 after the error, and (b) has other arguments too.
"""

import asyncio
import os

import asyncpg
from psycopg.conninfo import conninfo_to_dict
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"


async def connect(c: Cluster) -> asyncpg.Connection:
    login = conninfo_to_dict(c.url)
    return await asyncpg.connect(
        host="127.0.0.1",
        port=c.ports["proj1"],
        user=login["user"],
        password=login["password"],
        ssl="require",
    )


async def fail(c: Cluster, table: str, sql: str) -> tuple[asyncpg.Connection, str]:
    db, label = (
        await connect(c),
        f"SET daybook.request_id = '{table}'; SET daybook.reason = 'for patient 10'",
    )
    await db.execute(f"CREATE TABLE {table} (patient int)")
    statement = await db.prepare(sql)
    c.connect().execute(f"ALTER TABLE {table} ADD note text")
    await db.execute(label)
    try:
        await statement.fetch(10)
    except asyncpg.FeatureNotSupportedError:
        if CONTROL:
            await db.execute("SELECT 1")
        return db, label
    raise AssertionError("expected 0A000")


async def compare(c: Cluster) -> list[str]:
    wrong, other = [], await connect(c)
    sql = "INSERT INTO a (patient) VALUES ($1) RETURNING *"
    db, label = await fail(c, "a", sql)
    await db.fetch(sql, 11)
    if reason := await other.fetchval("SELECT _reason FROM a WHERE patient = 11"):
        wrong.append(f"patient 11 was written with no reason, and is saved under {reason!r}")
    await other.execute(label)
    try:
        await other.fetch(sql, 10)
    except asyncpg.InvalidParameterValueError:
        wrong.append("the request that failed gets 22023 when it is sent again")
    except asyncpg.FeatureNotSupportedError:
        return wrong  # 0.3.0 keeps 0A000 as the id's outcome, so (b) cannot arise.

    sql = "INSERT INTO b (patient) VALUES ($1) RETURNING *"
    db, label = await fail(c, "b", sql)
    await other.execute(label)
    await other.fetch(sql, 10)
    try:
        await db.fetch(sql, 12 if CONTROL else 10)
    except asyncpg.SerializationError:
        return [*wrong, "a new write with no id gets 40001, as a driver's own retry would"]
    if (count := await other.fetchval("SELECT count(*) FROM b")) != 2:
        wrong.append(
            f"two inserts were acknowledged, one of them with no id, and the table has {count} row"
        )
    return wrong


def check() -> list[str]:
    with Cluster() as c:
        return asyncio.run(compare(c))


run(check)
