"""After a column is widened, the same asyncpg call at the same position gives other rows.

Promise: P24, P25 and P38. One statement at one position gives the same bytes, in the schema of its day.
Steps: asyncpg asks `... AS OF POSITION $1 WHERE <column and $2>`. The column is widened. A new
  connection makes the same call, with the same position and the same Python value.
Expected: the same rows, or 0A000.
Got: `qty / $2 > 1` gains a row, `qty / $2` goes from 1 to 1.5, and `dose = $2` loses its row.
CONTROL=1 writes the position into the text.
"""

import asyncio
import os

import asyncpg
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"
QUESTIONS = [
    ("SELECT id FROM rx AS OF POSITION $1 WHERE qty / $2 > 1", 30),
    ("SELECT (qty / $2)::text FROM rx AS OF POSITION $1", 30),
    ("SELECT id FROM rx AS OF POSITION $1 WHERE dose = $2", 0.1),
    ("SELECT id FROM rx AS OF POSITION $1 WHERE code = $2", "ab   "),
]


async def ask(url: str, sql: str, position: int, value: object) -> object:
    db = await asyncpg.connect(url)
    try:
        if CONTROL:
            rows = await db.fetch(sql.replace("$1", str(position)).replace("$2", "$1"), value)
        else:
            rows = await db.fetch(sql, position, value)
        return [tuple(row) for row in rows]
    except asyncpg.FeatureNotSupportedError:
        return "0A000"
    finally:
        await db.close()


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        db.execute("CREATE TABLE rx (id INT PRIMARY KEY, qty INT, dose REAL, code CHAR(5))")
        db.execute("INSERT INTO rx VALUES (1, 45, 0.1, 'ab')")
        position = int(db.info.parameter_status("daybook.position") or 0)

        def answers() -> list[object]:
            return [asyncio.run(ask(c.url, sql, position, value)) for sql, value in QUESTIONS]

        before = answers()
        assert before == [[], [("1",)], [(1,)], [(1,)]], before
        db.execute(
            "ALTER TABLE rx ALTER qty TYPE NUMERIC, ALTER dose TYPE FLOAT8, ALTER code TYPE TEXT"
        )
        return [
            f"{question}: expected {was} again, got {now}"
            for question, was, now in zip(QUESTIONS, before, answers(), strict=True)
            if now not in (was, "0A000")
        ]


run(check)
