"""Behind a newer PgBouncer, preparing a text again also clears the client's older statement of it (P107, P108).

Steps: an asyncpg client holds statements from `prepare()`. Two columns are widened. It prepares the same texts again,
and then runs a statement that it holds.
Expected: the same values, an error from the server, or the end of the connection. Got: the driver cannot decode the row.
CONTROL=1 leaves out the second use of the texts.
"""

import asyncio
import os

from rig import Cluster, run
from sharing import connect, outcome, sharing_pgbouncer

CONTROL = os.environ.get("CONTROL") == "1"
INSERT, SELECT = "INSERT INTO rx VALUES ($1, $2, 2.5)", "SELECT mg FROM rx WHERE id = 1"


async def work(c: Cluster, port: int, is_write: bool) -> list[str]:
    admin, db = c.connect(), await connect(c, port)
    admin.execute(
        "DROP TABLE IF EXISTS rx; CREATE TABLE rx (id int PRIMARY KEY, dose bigint, mg real)"
    )
    insert, select = await db.prepare(INSERT), await db.prepare(SELECT)
    await insert.fetch(1, 60)
    assert await select.fetchval() == 2.5
    admin.execute("ALTER TABLE rx ALTER dose TYPE numeric, ALTER mg TYPE float8")
    if not CONTROL:
        await db.prepare(INSERT)
        await db.prepare(SELECT)
    try:
        got = await outcome(insert.fetch(3, 60) if is_write else select.fetchval())
    except Exception as error:  # noqa: BLE001
        got = repr(error)
    db.terminate()
    rows = admin.execute("SELECT dose::float8 FROM rx WHERE dose <> 60")
    wrong = [f"60 was acknowledged, and the table has {dose}" for (dose,) in rows]
    return wrong + [f"2.5 was read as {got}"] * (
        not is_write and got not in (2.5, "0A000", "08003")
    )


def check() -> list[str]:
    with Cluster() as c, sharing_pgbouncer(c) as port:
        return [it for is_write in (False, True) for it in asyncio.run(work(c, port, is_write))]


run(check)
