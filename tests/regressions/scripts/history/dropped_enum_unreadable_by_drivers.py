"""P209: a dropped table or column can be read at every retained position that had it.

A migration replaces an enum column by text, and drops the type. `daybook export` and asyncpg then
read the table AS OF a position before that.
Expected: the row.
Got: "unexpected message from server", and asyncpg's InternalClientError. The result names the
type's OID, and today's pg_type, where drivers look it up, has no such row.
CONTROL=1 keeps the type.
"""

import asyncio
import os

import asyncpg
from psycopg.conninfo import conninfo_to_dict
from rig import Cluster, daybook, run


async def fetch(c: Cluster, query: str) -> object:
    login = {"user": "admin", "password": conninfo_to_dict(c.url)["password"], "ssl": "require"}
    db = await asyncpg.connect(host="127.0.0.1", port=c.ports["proj1"], **login)
    try:
        return [tuple(row) for row in await db.fetch(query)]
    except (asyncpg.PostgresError, asyncpg.InternalClientError) as error:
        return error
    finally:
        await db.close()


def check() -> list[str]:
    wrong = []
    with Cluster() as c, c.connect() as db:
        db.execute(
            "CREATE TYPE state AS ENUM ('open'); CREATE TABLE rx (id int PRIMARY KEY, s state)"
        )
        [(position,)] = db.execute("INSERT INTO rx VALUES (1, 'open') RETURNING _position")
        db.execute("ALTER TABLE rx ADD t text; UPDATE rx SET t = s::text; ALTER TABLE rx DROP s")
        if os.environ.get("CONTROL") != "1":
            db.execute("DROP TYPE state")
        query = f"SELECT * FROM rx AS OF POSITION {position}"
        done = daybook("export", "--url", c.url, query)
        if done.stdout != "id,s\n1,open\n":
            wrong.append(f"export: expected the row, got {done.stderr!r}")
        if (got := asyncio.run(fetch(c, query))) != [(1, "open")]:
            wrong.append(f"asyncpg: expected the row, got {got!r}")
    return wrong


run(check)
