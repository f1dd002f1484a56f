"""Behind a newer PgBouncer, a request that is repeated across an ALTER makes later results wrong (P108).

Steps: request a commits `INSERT ... RETURNING code`. `code` becomes text. The asyncpg client repeats a,
until it is answered, and then sends a new request b.
Expected: "1234", or `0A000`. Got: 825373492. CONTROL=1 leaves out the repeat.
"""

import asyncio
import os

from rig import Cluster, run
from sharing import connect, outcome, sharing_pgbouncer

CONTROL = os.environ.get("CONTROL") == "1"


async def work(c: Cluster, port: int) -> list[str]:
    admin, db = c.connect(), await connect(c, port)
    admin.execute("CREATE TABLE rx (code int)")

    async def request(name: str) -> object:
        async with db.transaction():
            await db.execute(f"SET LOCAL daybook.request_id = '{name}'")
            return await db.fetchval("INSERT INTO rx VALUES ('1234') RETURNING code")

    assert await request("a") == 1234
    admin.execute("ALTER TABLE rx ALTER code TYPE text")
    if not CONTROL:
        print("the repeats:", [await outcome(request("a")) for _ in range(2)])
    got = await outcome(request("b"))
    return [f"1234 was read as {got}"] * (got not in ("1234", "0A000"))


def check() -> list[str]:
    with Cluster() as c, sharing_pgbouncer(c) as port:
        return asyncio.run(work(c, port))


run(check)
