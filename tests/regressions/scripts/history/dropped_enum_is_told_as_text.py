"""Drivers read the past of a dropped enum's columns and arrays, and give it arguments. Any other enum keeps its OID (P209).

CONTROL=1 makes the columns text from the start.
"""

import asyncio
import os

from rig import Cluster, run
from sharing import asyncpg, connect_plainly
from tries import differs

TYPE = "text" if os.environ.get("CONTROL") == "1" else "state"
ROWS = [("open", ["open", None])]


async def fetch(c: Cluster, sql: str) -> object:
    db = await connect_plainly(c, c.ports["proj1"])
    try:
        return [tuple(row) for row in await db.fetch(f"{sql} WHERE s = $1", "open")]
    except (asyncpg.PostgresError, asyncpg.InternalClientError) as error:
        return error


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        db.execute(
            f"CREATE TYPE state AS ENUM ('open'); CREATE TABLE rx (s {TYPE}, every {TYPE}[])"
        )
        [(then,)] = db.execute("INSERT INTO rx VALUES ('open', '{open,NULL}') RETURNING _position")
        db.execute("ALTER TABLE rx ALTER s TYPE text, DROP every; DROP TYPE state")
        sql = f"SELECT * FROM rx AS OF POSITION {then}"
        wrong = differs("asyncpg", asyncio.run(fetch(c, sql)), ROWS)
        for is_binary in False, True:
            wrong += differs("psycopg", db.execute(sql, binary=is_binary).fetchall(), ROWS)
        for step in "BEGIN; CREATE TYPE new AS ENUM ('a')", "COMMIT":
            db.execute(step)
            result = db.execute("SELECT 'a'::new, 'new'::regtype::oid")
            [(_, oid)] = result
            wrong += differs(step, next(it.type_code for it in result.description or []), oid)
    return wrong


run(check)
