"""A transaction that holds a lock never waits for reports, nor does a cursor that it opened before.

Steps: open a cursor for a long report, fill its role's seats, lock a row, and fetch the rest.
Do the same with a held cursor, and with a portal that is read and one that is moved.
Expected: the rows. The fetch waited for a seat, and so every writer of that row waited for the reports too.

CONTROL=1 takes the lock first.
"""

import asyncio
import os
from collections.abc import Awaitable, Callable

import asyncpg
from rig import Cluster, run, wait_for
from seats import LONG_REPORT, seats_taken

ROWS = 300_000
QUERY = f"SELECT n, {LONG_REPORT} FROM generate_series(1, {ROWS}) n"
WAYS = ["cursor", "held cursor", "portal", "moved portal"]
IS_CONTROL = os.environ.get("CONTROL") == "1"


async def open_rows(c: Cluster, way: str) -> Callable[[], Awaitable[int]]:
    """What it gives takes the lock, and then counts the rows."""
    db = await asyncpg.connect(c.url, user="clerk", password="pw")
    lock = f"SELECT id FROM fill WHERE id = {WAYS.index(way)} FOR UPDATE"
    is_held = way == "held cursor" and not IS_CONTROL
    if is_held:
        await db.execute(f"DECLARE k CURSOR WITH HOLD FOR {QUERY}")
    await db.transaction().start()
    await db.execute("SET LOCAL statement_timeout = '30s'")
    if IS_CONTROL:
        await db.execute(lock)
    if way.endswith("portal"):
        portal = await db.cursor(QUERY)
        await portal.fetch(1)
    elif not is_held:
        await db.execute(f"DECLARE k CURSOR FOR {QUERY}")

    async def count() -> int:
        await db.execute(lock)
        if way == "portal":
            return 1 + len(await portal.fetch(ROWS))
        if way == "moved portal":
            return 1 + int(await portal.forward(ROWS))
        return len(await db.fetch("FETCH ALL k"))

    return count


async def check() -> list[str]:
    with Cluster() as c, c.connect() as admin:
        admin.execute("CREATE TABLE fill (id INT PRIMARY KEY)")
        admin.execute("INSERT INTO fill VALUES (0), (1), (2), (3)")
        admin.execute("CREATE ROLE clerk LOGIN PASSWORD 'pw'; GRANT ALL ON fill TO clerk")
        counts = {way: await open_rows(c, way) for way in WAYS}
        running = "SELECT FROM pg_stat_activity WHERE usename = 'clerk' AND rows_processed > 0"
        wait_for("the cursors to let go", lambda: not admin.execute(running).rowcount)
        with seats_taken(c, "clerk", "pw"):
            got = await asyncio.gather(*(it() for it in counts.values()), return_exceptions=True)
        return [f"the {way} gave {it!r}" for way, it in zip(WAYS, got, strict=True) if it != ROWS]


run(lambda: asyncio.run(check()))
