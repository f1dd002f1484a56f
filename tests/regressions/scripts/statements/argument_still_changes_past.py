"""After ALTER TYPE, the same asyncpg call at the same position still gives other rows (P24, P25, P38).

Steps: query a position with an undeclared argument, widen the column, and query that position again.
Expected: the same rows, or 0A000.
Got: other rows through DECLARE, and in a plain query if the driver would have rounded the argument.
CONTROL=1 leaves the column as it is.
"""

import asyncio
import os
from decimal import Decimal

import asyncpg
from psycopg.conninfo import conninfo_to_dict
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"
CASES = [
    ("DECLARE", "INT", "NUMERIC", "45", "v / $2 > 1", 30),
    ("DECLARE", "REAL", "FLOAT8", "0.1", "v = $2", 0.1),
    ("SELECT", "REAL", "FLOAT8", "1.0 / 3", "v = $2", 1 / 3),
    ("SELECT", "INT", "NUMERIC", "45", "v / $2 > 1", Decimal("30.0")),
]


async def ask(c: Cluster, how: str, sql: str, *arguments: object) -> list[int] | None:
    given = conninfo_to_dict(c.conninfo())
    login = {key: given[key] for key in ("host", "port", "user", "password")}
    db = await asyncpg.connect(**login, database=given["dbname"], ssl="require")
    try:
        async with db.transaction():
            if how == "DECLARE":
                await db.execute(f"DECLARE past CURSOR FOR {sql}", *arguments)
                sql, arguments = "FETCH ALL FROM past", ()
            return [row[0] for row in await db.fetch(sql, *arguments)]
    except asyncpg.FeatureNotSupportedError:
        return None
    finally:
        await db.close()


def check() -> list[str]:
    wrong = []
    with Cluster() as c, c.connect() as db:
        for n, (how, old, new, value, test, argument) in enumerate(CASES):
            db.execute(f"CREATE TABLE t{n} (id INT PRIMARY KEY, v {old})")
            db.execute(f"INSERT INTO t{n} VALUES (1, {value})")
            [(position,)] = db.execute("SHOW daybook.position")
            sql = f"SELECT id FROM t{n} AS OF POSITION $1 WHERE {test}"
            before = asyncio.run(ask(c, how, sql, int(position), argument))
            assert before is not None
            if not CONTROL:
                db.execute(f"ALTER TABLE t{n} ALTER v TYPE {new}")
            after = asyncio.run(ask(c, how, sql, int(position), argument))
            if after not in (before, None):
                wrong.append(f"{how}, {test} with {argument}: {before}, then as {new} {after}")
    return wrong


run(check)
