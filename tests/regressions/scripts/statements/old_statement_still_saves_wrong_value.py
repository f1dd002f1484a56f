"""An older statement saves no other value after a change of path, of the horizon, or many of its table (P107).

Steps: asyncpg with no cache prepares an insert. Its column changes from BIGINT to NUMERIC. It prepares the text again, runs that,
and then runs the older statement with 5. Expected: 5, an error, or the end of the connection. Got: 0.00000 was saved.
CONTROL=1 leaves those three changes out.
"""

import asyncio
import os

import sharing
from rig import Cluster, run


async def work(c: Cluster) -> list[str]:
    wrong, admin = [], c.connect()
    admin.execute("CREATE TABLE other (n int); CREATE SCHEMA s")
    for table in ("path", "horizon", "many"):
        case = "" if os.environ.get("CONTROL") == "1" else table
        admin.execute(f"CREATE TABLE {table} (v bigint)")
        db = await sharing.connect_plainly(c, c.ports["proj1"], statement_cache_size=0)
        await db.fetchval("SELECT count(*) FROM other WHERE n = $1", 1)
        if case == "path":
            await db.execute("SET search_path = s, public")
        sql = f"INSERT INTO {table} VALUES ($1)"
        old = await db.prepare(sql)
        await old.fetch(1)
        admin.execute(f"ALTER TABLE {table} ALTER v TYPE numeric")
        if case == "horizon":
            admin.execute(
                f"CALL daybook.advance_horizon({admin.execute('SHOW daybook.position').fetchone()[0]})"
            )
        for n in range(210 if case == "many" else 0):
            admin.execute(f"COMMENT ON TABLE {table} IS '{n}'")
        new = await db.prepare(sql)
        await sharing.outcome(new.fetch(2))
        if not db.is_closed():
            await sharing.outcome(old.fetch(5))
        db.terminate()
        if rows := admin.execute(
            f"SELECT v::text FROM {table} WHERE v NOT IN (1, 2, 5)"
        ).fetchall():
            wrong.append(f"{table}: sent 5, saved {rows}")
    return wrong


def check() -> list[str]:
    with Cluster() as c:
        return asyncio.run(work(c))


run(check)
