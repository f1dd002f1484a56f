"""statement_timeout counts the time that a cursor lay idle, so a quick FETCH is cancelled.

Steps: statement_timeout is 2 s. Open a cursor on 40 MB of rows, which takes a fraction of a second to read whole. Fetch
one row, work for 3 s, and fetch the rest in batches. The same for a portal, as JDBC's fetch size uses, and for a cursor
WITH HOLD outside a transaction.
Expected, as in PostgreSQL: every row. The setting "ends a statement's running" and "does not cover waits"
(docs/transactions.md).
Got: 57014 for the next FETCH, which ran for milliseconds. A result of a few thousand short rows is spared.
"""

import asyncio
import time

import asyncpg
from psycopg.conninfo import conninfo_to_dict
from rig import Cluster, run

ROWS, QUERY = 60_000, "SELECT * FROM notes"


async def read(c: Cluster, form: str) -> str:
    given = conninfo_to_dict(c.conninfo())
    db = await asyncpg.connect(
        **{key: given[key] for key in ("host", "port", "user", "password")}, ssl="require"
    )
    await db.execute("SET statement_timeout = '2s'")
    transaction, count = db.transaction(), 0
    if form != "a cursor WITH HOLD":
        await transaction.start()
    if form == "a portal":
        fetch = (await db.cursor(QUERY)).fetch
    else:
        await db.execute(f"DECLARE c CURSOR {'WITH HOLD' * ('HOLD' in form)} FOR {QUERY}")
        fetch = lambda size: db.fetch(f"FETCH {size} FROM c")
    try:
        count = len(await fetch(1))
        time.sleep(3)
        while batch := await fetch(1000):
            count += len(batch)
    except asyncpg.QueryCanceledError:
        return f"57014 after {count} rows"
    finally:
        await db.close()
    return f"{count} rows"


def check() -> list[str]:
    with Cluster() as c:
        db = c.connect()
        db.execute("CREATE TABLE notes (id INT PRIMARY KEY, body TEXT)")
        db.execute(
            f"INSERT INTO notes SELECT n, repeat('x', 700) FROM generate_series(1, {ROWS}) n"
        )
        outcomes = {
            form: asyncio.run(read(c, form))
            for form in ["a cursor", "a portal", "a cursor WITH HOLD"]
        }
        return [
            f"{form}: expected {ROWS} rows, got {got}"
            for form, got in outcomes.items()
            if got != f"{ROWS} rows"
        ]


run(check)
