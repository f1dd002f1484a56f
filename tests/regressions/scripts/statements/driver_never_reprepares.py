"""After ADD COLUMN, a driver's cached statement fails every time, where on PostgreSQL the driver recovers by itself.

Steps: asyncpg runs `SELECT *` and `INSERT ... RETURNING *` once, which caches them. Another session adds a column. Run
each three more times, outside a transaction and inside one. The same for `AS OF POSITION $1` at a position that has it.
Expected, as on PostgreSQL: success, except that the first try inside a transaction may fail.
Got: 0A000 on every try. Drivers know this error by its routine field, `RevalidateCachedQuery`, which is never sent.
JDBC (from a statement's sixth use, and so for every insert that asks for generated keys) and postgres.js do the same.

Steps, 2: a write under a request id meets that error, and is sent again on a new connection.
Expected: one row, with its reason. "An error before a statement runs" is no outcome (docs/transactions.md).
Got: no row. The error was recorded as the id's outcome. It also uses up the id and the reason, so a driver that did try
again by itself would write with neither.
"""

import asyncio
from typing import Any

import asyncpg
import psycopg
from psycopg.conninfo import conninfo_to_dict
from rig import Cluster, run

READ, WRITE = "SELECT * FROM rx WHERE id = $1", "INSERT INTO rx (quantity) VALUES ($1) RETURNING *"
PAST = "SELECT * FROM rx AS OF POSITION $1"


def position(db: psycopg.Connection) -> int:
    return int(db.info.parameter_status("daybook.position") or "")


async def connect(c: Cluster) -> Any:
    given = conninfo_to_dict(c.conninfo())
    login = {key: given[key] for key in ("host", "port", "user", "password")}
    return await asyncpg.connect(**login, ssl="require")


async def tries(db: Any, statement: str, argument: int, in_transaction: bool) -> list[str]:
    outcomes = []
    for _ in range(3):
        if in_transaction:
            await db.execute("BEGIN")
        try:
            await db.fetch(statement, argument)
            outcomes.append("ok")
        except asyncpg.PostgresError as error:
            outcomes.append(error.sqlstate)
        if in_transaction:
            await db.execute("COMMIT")
    return outcomes


async def cases(c: Cluster) -> list[str]:
    owner, wrong = c.connect(), []
    owner.execute("CREATE TABLE rx (id SERIAL PRIMARY KEY, quantity INT)")
    owner.execute("INSERT INTO rx (quantity) VALUES (30)")
    plan = [(READ, False), (READ, True), (WRITE, False), (WRITE, True), (PAST, False)]
    for number, (statement, in_transaction) in enumerate(plan):
        db = await connect(c)
        await db.fetch(statement, position(owner))
        owner.execute(f"ALTER TABLE rx ADD COLUMN note{number} TEXT")
        got = await tries(db, statement, position(owner), in_transaction)
        if got[in_transaction:] != ["ok"] * (3 - in_transaction):
            wrong.append(
                f"{statement}{' in a transaction' * in_transaction}: expected to recover, got {got}"
            )
        await db.close()

    db = await connect(c)
    await db.fetch(WRITE, 1)
    owner.execute("ALTER TABLE rx ADD COLUMN last TEXT")
    for _ in range(2):
        await db.execute("SET daybook.request_id = 'fill-77'; SET daybook.reason = 'refill'")
        try:
            await db.fetch(WRITE, 77)
        except asyncpg.PostgresError:
            pass
        await db.close()
        db = await connect(c)
    await db.close()
    if (got := owner.execute("SELECT _reason FROM rx WHERE quantity = 77").fetchall()) != [
        ("refill",)
    ]:
        wrong.append(
            f"a write sent twice under one request id: expected one row with its reason, got {got}"
        )
    return wrong


def check() -> list[str]:
    with Cluster() as c:
        return asyncio.run(cases(c))


run(check)
