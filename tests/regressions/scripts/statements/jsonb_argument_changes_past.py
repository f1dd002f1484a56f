"""After a TEXT column is replaced by a JSONB one, the same query of the past finds other rows.

Steps: no fault. asyncpg has `statement_cache_size=0`, as the manual advises behind a pooler. It asks
`AS OF POSITION $1 WHERE note = $2` with 'none', before and after `note` is dropped and added as JSONB.
Expected: row 1 both times, or a refusal (P24, P25; W207).
Got: no row. JSONB's version byte is read as the first character of the text.
CONTROL=1 adds the column as TEXT again.
"""

import asyncio
import os

import asyncpg
from psycopg.conninfo import conninfo_to_dict
from rig import Cluster, run

TYPE = "text" if os.environ.get("CONTROL") == "1" else "jsonb"
QUERY = "SELECT count(*) FROM t AS OF POSITION $1 WHERE note = $2"


async def ask(c: Cluster) -> list[str]:
    login = {key: conninfo_to_dict(c.url)[key] for key in ("user", "password")}
    db = await asyncpg.connect(
        host="127.0.0.1", port=c.ports["proj1"], ssl="require", statement_cache_size=0, **login
    )
    await db.execute("CREATE TABLE t (id int PRIMARY KEY, note text)")
    then = await db.fetchval("INSERT INTO t VALUES (1, 'none') RETURNING _position")
    before = await db.fetchval(QUERY, then, "none")
    await db.execute(f"ALTER TABLE t DROP note, ADD note {TYPE}")
    try:
        after = await db.fetchval(QUERY, then, "none")
    except asyncpg.PostgresError:
        return []
    return [f"position {then} had {before} row, and now has {after}"] * (before != after)


def check() -> list[str]:
    with Cluster() as c:
        return asyncio.run(ask(c))


run(check)
