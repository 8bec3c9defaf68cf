"""asyncpg: binary formats, its look-up of unknown types, COPY, cursors, and the reset that its pool makes."""
import asyncio
from decimal import Decimal

import asyncpg


async def main():
    async with asyncpg.create_pool(min_size=1, max_size=1) as pool:
        await pool.execute("CREATE TYPE mood AS ENUM ('sad', 'glad'); CREATE TABLE t (id int PRIMARY KEY, n numeric, m mood)")
        await pool.executemany("INSERT INTO t VALUES ($1, $2, $3)", [(1, Decimal("1.50"), "sad"), (2, None, "glad")])
        await pool.copy_records_to_table("t", records=[(n, Decimal(n)) for n in range(3, 200)], columns=["id", "n"])
        assert tuple(await pool.fetchrow("SELECT * FROM t WHERE id = ANY ($1) ORDER BY id", [1, 2])) == (1, Decimal("1.50"), "sad")
        async with pool.acquire() as db, db.transaction():
            assert [row["id"] async for row in db.cursor("SELECT id FROM t ORDER BY id")] == list(range(1, 200))


asyncio.run(main())
