"""After REVOKE has returned, a portal of `UPDATE ... RETURNING` and a cursor of receipts still give the table's rows.

Steps: a clerk takes one row from each, its privileges on `rx` are revoked, and it fetches the rest.
Expected: 42501 (P79; docs/roles.md: "a cursor is checked again at each FETCH or Execute"). Got: every row.

CONTROL=1 uses a plain SELECT for both.
"""

import asyncio
import os

import asyncpg
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"
CASES = {
    "RETURNING": "UPDATE rx SET drug = drug RETURNING *",
    "receipts": "SELECT daybook.receipt('SELECT drug FROM rx WHERE id = $1', ARRAY[n::text], NULL) FROM generate_series(1, 20) n",
}


async def fetch(c: Cluster, sql: str) -> int:
    admin = c.connect()
    admin.execute("GRANT ALL ON rx TO clerk")
    db = await asyncpg.connect(
        host="127.0.0.1", port=c.ports["proj1"], user="clerk", password="pw", ssl="require"
    )
    await db.execute("BEGIN")
    portal = await db.cursor(sql)
    await portal.fetchrow()
    admin.execute("REVOKE ALL ON rx FROM clerk")
    try:
        return sum("methadone" in str(tuple(row)) for row in await portal.fetch(10_000))
    except asyncpg.InsufficientPrivilegeError:
        return 0
    finally:
        db.terminate()


def check() -> list[str]:
    with Cluster() as c:
        c.connect().execute("""
            CREATE TABLE rx (id int PRIMARY KEY, drug text); CREATE ROLE clerk LOGIN PASSWORD 'pw';
            INSERT INTO rx SELECT n, 'methadone' FROM generate_series(1, 5000) n""")
        return [
            f"{name}: {count} rows of rx left after REVOKE had returned"
            for name, sql in CASES.items()
            if (count := asyncio.run(fetch(c, "SELECT * FROM rx" if CONTROL else sql)))
        ]


run(check)
