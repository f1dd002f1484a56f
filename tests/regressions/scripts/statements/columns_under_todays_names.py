"""A prepared `SELECT *` gives the past's values under today's column names.

Steps: rx(id, prescribed, dispensed) holds (1, 30, 90) at position p. `prescribed` is then dropped and `refills`
added, so the table again has three integers. With asyncpg, which describes a statement once, run
`SELECT * FROM rx AS OF POSITION $1`, the same for history(), and `SELECT * FROM rx` under daybook.as_of_position.
Last, run one cached `SELECT * FROM rx` before and after another such change.
Expected: prescribed = 30 and dispensed = 90, or 0A000 as docs/transactions.md promises to "a client that relies on
the first description". PostgreSQL refuses the last case with 0A000, after which asyncpg prepares again.
Got: dispensed = 30 and refills = 90, with no error. Only the columns' types are compared with the description.
"""

import asyncio

import asyncpg
from psycopg.conninfo import conninfo_to_dict
from rig import Cluster, run


async def ask(cluster: Cluster) -> list[str]:
    to = conninfo_to_dict(cluster.conninfo())
    db = await asyncpg.connect(
        host=to["host"],
        port=int(to["port"]),
        user=to["user"],
        password=to["password"],
        database=to["dbname"],
        ssl="require",
    )
    wrong = []

    async def expect(what: str, wanted: dict[str, int | None], sql: str, *args: int) -> None:
        try:
            row = await db.fetchrow(sql, *args)
        except (asyncpg.FeatureNotSupportedError, asyncpg.InvalidCachedStatementError):
            return
        got = {name: value for name, value in row.items() if not name.startswith("_")}
        if got != wanted:
            wrong.append(f"{what}: expected {wanted} or 0A000, got {got}")

    await db.execute("CREATE TABLE rx (id int PRIMARY KEY, prescribed int, dispensed int)")
    await db.execute("INSERT INTO rx VALUES (1, 30, 90)")
    then = await db.fetchval("SELECT _position FROM rx")
    await db.execute("ALTER TABLE rx DROP COLUMN prescribed, ADD COLUMN refills int")

    past = {"id": 1, "prescribed": 30, "dispensed": 90}
    await expect("AS OF POSITION $1", past, "SELECT * FROM rx AS OF POSITION $1", then)
    await expect(
        "history() AS OF POSITION $1", past, "SELECT * FROM history('rx') AS OF POSITION $1", then
    )
    await expect("the present", {"id": 1, "dispensed": 90, "refills": None}, "SELECT * FROM rx")
    await db.execute(f"SET daybook.as_of_position = {then}")
    await expect("daybook.as_of_position", past, "SELECT * FROM rx")
    await db.execute("RESET daybook.as_of_position")
    await db.execute("ALTER TABLE rx DROP COLUMN dispensed, ADD COLUMN days int DEFAULT 7")
    await expect(
        "the present, after a change", {"id": 1, "refills": None, "days": 7}, "SELECT * FROM rx"
    )
    await db.close()
    return wrong


def check() -> list[str]:
    with Cluster() as cluster:
        return asyncio.run(ask(cluster))


run(check)
