"""With asyncpg, a true repeat gives a good statement the error of a bad one of the same shape, and then 22023.

Expected: the first try's answers (P14). CONTROL=1 gives the bad statement another shape.
"""

import asyncio
import os

import asyncpg
from psycopg.conninfo import conninfo_to_dict
from rig import Cluster, run

BAD = "INSERT INTO t (k, day)" if os.environ.get("CONTROL") == "1" else "INSERT INTO t"
REQUEST = [f"{BAD} VALUES ($1, '2020-02-30')", "INSERT INTO t VALUES ($1, '2020-01-01')"]


async def attempt(c: Cluster) -> list[str]:
    given, answers = conninfo_to_dict(c.conninfo()), []
    db = await asyncpg.connect(
        host=given["host"],
        port=given["port"],
        user=given["user"],
        password=given["password"],
        ssl="require",
    )
    try:
        async with db.transaction():
            await db.execute("SET LOCAL daybook.request_id = 'r'")
            for key, sql in enumerate(REQUEST):
                try:
                    async with db.transaction():
                        answers.append(await db.execute(sql, key))
                except asyncpg.PostgresError as error:
                    answers.append(error.sqlstate)
        return [*answers, "COMMIT"]
    except asyncpg.PostgresError as error:
        return [*answers, error.sqlstate]
    finally:
        db.terminate()


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        db.execute("CREATE TABLE t (k INT, day DATE)")
        first, again = asyncio.run(attempt(c)), asyncio.run(attempt(c))
        assert first == ["22008", "INSERT 0 1", "COMMIT"], first
        return [f"the first try got {first}, and its repeat {again}"] * (first != again)


run(check)
