"""After REVOKE has returned, the role still fetches the whole table.

Steps: a role that can still log in opens three cursors over 100,000 rows and fetches nothing: one in a transaction, one
WITH HOLD outside any, and one through the protocol (asyncpg). The administrator runs REVOKE SELECT. When that has
returned, the role fetches from each.
Expected: 42501. docs/roles.md: "After a REVOKE it may read none of it", and REVOKE returns once every projection has
applied it. A plain SELECT in the same transaction is refused.
Got: all 100,000 rows from each, though they are more than a cursor reads ahead, so most were read after the REVOKE.

With CONTROL=1 the role opens its cursors after the REVOKE.
"""

import asyncio
import os

import asyncpg
import psycopg
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"
ROWS = 100_000


async def fetch_all(c: Cluster) -> dict[str, int]:
    admin, counts = c.connect(), {}

    def around_revoke(place: str) -> None:
        if place == ("before" if CONTROL else "after"):
            admin.execute("REVOKE SELECT ON rx FROM clerk")

    for name, opening in [
        ("a cursor in a transaction", "BEGIN; DECLARE c CURSOR FOR SELECT * FROM rx"),
        ("a held cursor", "DECLARE c CURSOR WITH HOLD FOR SELECT * FROM rx"),
    ]:
        admin.execute("GRANT SELECT ON rx TO clerk")
        clerk = c.connect(user="clerk", password="pw")
        try:
            around_revoke("before")
            clerk.execute(opening)
            around_revoke("after")
            counts[name] = len(clerk.execute("FETCH ALL FROM c").fetchall())
        except psycopg.Error as error:
            print(f"{name}: {error}")
        clerk.close()

    admin.execute("GRANT SELECT ON rx TO clerk")
    db = await asyncpg.connect(
        host="127.0.0.1", port=c.ports["proj1"], user="clerk", password="pw", ssl="require"
    )
    try:
        await db.execute("BEGIN")
        around_revoke("before")
        portal = await db.cursor("SELECT * FROM rx")
        await portal.fetchrow()
        around_revoke("after")
        counts["a portal"] = len(await portal.fetch(ROWS))
    except asyncpg.PostgresError as error:
        print(f"a portal: {error}")
    db.terminate()
    return counts


def check() -> list[str]:
    with Cluster() as c:
        c.connect().execute(f"""
            CREATE TABLE rx (id int PRIMARY KEY, note text);
            INSERT INTO rx SELECT n, repeat('x', 400) FROM generate_series(1, {ROWS}) n;
            CREATE ROLE clerk LOGIN PASSWORD 'pw'""")
        counts = asyncio.run(fetch_all(c))
        return [
            f"{name} gave {count} rows after REVOKE had returned"
            for name, count in counts.items()
            if count
        ]


run(check)
