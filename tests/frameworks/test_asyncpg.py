"""asyncpg's pool, which resets each connection that is given back."""

import asyncio
from decimal import Decimal

import asyncpg  # type: ignore[import-untyped]


async def use_pool(url: str) -> None:
    async with asyncpg.create_pool(url, min_size=2, max_size=4) as pool:
        await pool.execute("CREATE TABLE rx (id SERIAL PRIMARY KEY, quantity NUMERIC(8,2))")
        add = "INSERT INTO rx (quantity) VALUES ($1) RETURNING id"
        ids = await asyncio.gather(*(pool.fetchval(add, Decimal(n)) for n in range(20)))
        await pool.execute("ALTER TABLE rx ADD COLUMN note TEXT")
        async with pool.acquire() as db, db.transaction():
            await db.executemany("UPDATE rx SET note = $2 WHERE id = $1", [(n, "x") for n in ids])
            await db.copy_records_to_table("rx", records=[(900, Decimal(10), "y")])
            assert len([row async for row in db.cursor("SELECT * FROM rx", prefetch=3)]) == 21
        total = "SELECT sum(quantity) FROM rx WHERE id = ANY($1::int[]) AND note = 'x'"
        assert await pool.fetchval(total, ids) == 190


def test_pool(url: str) -> None:
    asyncio.run(use_pool(url))
