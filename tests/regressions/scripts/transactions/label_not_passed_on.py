"""After 0A000, the next write with the same text must not take the failed one's request id and reason.

Steps: asyncpg's prepare(), which is never retried unasked, gets 0A000 under an id and a reason, both from a plain SET. The failed request is sent
again on another connection, as a pool does. The first session goes on to writes of that text with no label: with other arguments, and with the same.
Expected: each gets 55000 until both are reset, and is then saved, with no reason. The request is saved once, with its own.
CONTROL=1 gives the failed write no label.
"""

import asyncio
from collections.abc import Awaitable

import asyncpg
from psycopg.conninfo import conninfo_to_dict
from rig import Cluster, run
from tries import CONTROL, differs

SQL = "INSERT INTO t (patient) VALUES ($1) RETURNING *"
LABEL = "SET daybook.request_id = 'r'; SET daybook.reason = 'for patient 10'"


async def connect(c: Cluster) -> asyncpg.Connection:
    given = conninfo_to_dict(c.conninfo())
    login = {key: given[key] for key in ("host", "port", "user", "password")}
    return await asyncpg.connect(**login, ssl="require")


async def outcome(write: Awaitable[object]) -> str:
    try:
        await write
    except asyncpg.PostgresError as error:
        return error.sqlstate
    return "ok"


async def compare(c: Cluster) -> list[str]:
    db, other = await connect(c), await connect(c)
    await db.execute("CREATE TABLE t (patient int)")
    statement = await db.prepare(SQL)
    await other.execute("ALTER TABLE t ADD note text")
    if not CONTROL:
        await db.execute(LABEL)
    assert await outcome(statement.fetch(10)) == "0A000"
    await other.execute(LABEL)
    await other.fetch(SQL, 10)
    got = [] if CONTROL else [await outcome(db.fetch(SQL, patient)) for patient in (11, 10)]
    wrong = differs("before RESET", got, [] if CONTROL else ["55000"] * 2)
    await db.execute("RESET daybook.request_id; RESET daybook.reason")
    got = [await outcome(db.fetch(SQL, patient)) for patient in (11, 10)]
    wrong += differs("after it", got, ["ok"] * 2)
    saved = [
        tuple(row) for row in await other.fetch("SELECT patient, _reason FROM t ORDER BY _position")
    ]
    return wrong + differs("saved", saved, [(10, "for patient 10"), (11, None), (10, None)])


def check() -> list[str]:
    with Cluster() as c:
        return asyncio.run(compare(c))


run(check)
