"""Once a column has become TEXT, asyncpg cannot ask `= ANY($2)` of its past, though every value fits.

Steps: no fault. `code` is widened from INT, or from UUID, to TEXT. asyncpg is told text[], and sends ['7'].
Expected: row 1, as `code = $2` with '7' gives (clients.md: it "takes the type of that day", unless it "does not fit"; P38).
Got: 0A000, however often it prepares again. The driver itself refuses [7].
CONTROL=1 leaves the column's type alone.
"""

import asyncio
import os
from uuid import UUID

import asyncpg
from psycopg.conninfo import conninfo_to_dict
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"


async def ask(c: Cluster) -> list[str]:
    wrong = []
    login = {key: conninfo_to_dict(c.url)[key] for key in ("user", "password")}
    db = await asyncpg.connect(host="127.0.0.1", port=c.ports["proj1"], ssl="require", **login)
    for ty, value in [("int", 7), ("uuid", UUID(int=7))]:
        await db.execute(f"CREATE TABLE t_{ty} (id int PRIMARY KEY, code {ty})")
        then = await db.fetchval(f"INSERT INTO t_{ty} VALUES (1, $1) RETURNING _position", value)
        if not CONTROL:
            await db.execute(f"ALTER TABLE t_{ty} ALTER code TYPE text")
        query = f"SELECT id FROM t_{ty} AS OF POSITION $1 WHERE code = ANY($2)"
        try:
            got = await db.fetchval(query, then, [value if CONTROL else str(value)])
        except asyncpg.PostgresError as error:
            got = f"{error.sqlstate} {error.detail}"
        if got != 1:
            wrong.append(f"{ty}: expected row 1, got {got}")
    return wrong


def check() -> list[str]:
    with Cluster() as c:
        return asyncio.run(ask(c))


run(check)
