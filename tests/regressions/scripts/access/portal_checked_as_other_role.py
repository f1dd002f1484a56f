"""A driver's cursor reads as the role that opened it, but is checked as the role of its first fetch (P79, P231, P184).

Steps: with asyncpg, a pool's login takes the role north, opens a cursor, takes another role, and fetches a row.
(a) The other role is south, under the same policy `shop = current_user`. north loses SELECT, and the login loses north.
(b) The other role is the login's own, which has no grant. Nothing is revoked.
It fetches again.
Expected: (a) 42501, (b) the next row.
Got: (a) north's next row, which no role of that login may now read, (b) 42501.
CONTROL=1 fetches the first row before the role changes.
"""

import asyncio
import os

import asyncpg
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"


async def second_fetch(c: Cluster, other: str, meanwhile: str) -> str:
    app = await asyncpg.connect(
        host="127.0.0.1", port=c.ports["proj1"], user="app", password="pw", ssl="require"
    )
    try:
        async with app.transaction():
            await app.execute("SET LOCAL ROLE north")
            cursor = await app.cursor("SELECT shop || ' ' || id FROM rx")
            if CONTROL:
                await cursor.fetch(1)
            await app.execute(f"SET LOCAL ROLE {other}")
            if not CONTROL:
                await cursor.fetch(1)
            with c.connect() as db:
                db.execute(meanwhile)
            return str((await cursor.fetch(1))[0][0])
    except asyncpg.InsufficientPrivilegeError:
        return "42501"
    finally:
        await app.close()


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        db.execute("""CREATE ROLE north; CREATE ROLE south;
            CREATE ROLE app LOGIN NOINHERIT PASSWORD 'pw' IN ROLE north, south;
            CREATE TABLE rx (id int PRIMARY KEY, shop text); GRANT SELECT ON rx TO north, south;
            INSERT INTO rx VALUES (1, 'north'), (2, 'north'), (3, 'south');
            ALTER TABLE rx ENABLE ROW LEVEL SECURITY; CREATE POLICY own ON rx USING (shop = current_user)""")
        cases = [
            ("NONE", "SELECT 1", "north 2"),
            ("south", "REVOKE SELECT ON rx FROM north; REVOKE north FROM app", "42501"),
        ]
        return [
            f"as {other}, after `{meanwhile}`: expected {expected}, got {got}"
            for other, meanwhile, expected in cases
            if (got := asyncio.run(second_fetch(c, other, meanwhile))) != expected
        ]


run(check)
