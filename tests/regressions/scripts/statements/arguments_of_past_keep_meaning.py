"""An argument means one thing at a past position, whatever its column has become (P24, P25, P38).

Steps: ask about one position with an undeclared argument: in a query, a cursor, an insert and an EXECUTE, and
as undescribed bytes. Change the column's type, and ask again on a new connection.
Expected: the same rows. Only a value that the old type cannot hold gets 0A000.
CONTROL=1 changes nothing.
"""

import asyncio
import os
from datetime import datetime
from decimal import Decimal

import asyncpg
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"
MIDNIGHT, NOON = (datetime.fromisoformat(f"2020-01-01 {hour}:00") for hour in ("00", "12"))
# The old type, the new one, the row's value, the condition, the argument, and whether it fits.
CASES = [
    ("INT", "BIGINT", "45", "v = $2", 45, True),
    ("INT", "NUMERIC", "45", "v / $2 = 1", Decimal("30.0"), True),
    ("INT", "NUMERIC", "1", "v = $2", Decimal("1.25"), False),
    ("INT", "NUMERIC", "45", "v = ANY($2)", [45], True),
    ("REAL", "FLOAT8", "1.0 / 3", "v = $2", 1 / 3, True),
    ("REAL", "FLOAT8", "0.1", "v = ANY($2)", [0.1], True),
    ("CHAR(3)", "TEXT", "'ab'", "v = $2", "ab ", True),
    ("DATE", "TIMESTAMP", "'2020-01-01'", "v = $2", MIDNIGHT, True),
    ("DATE", "TIMESTAMP", "'2020-01-01'", "v = $2", NOON, False),
]


def literal(value: object) -> str:
    if isinstance(value, datetime):
        return f"TIMESTAMP '{value}'"
    if isinstance(value, list):
        return f"ARRAY{value}"
    return f"'{value}'" if isinstance(value, str) else str(value)


async def ask(url: str, sql: str, position: int, value: object) -> dict[str, object]:
    db = await asyncpg.connect(url)
    await db.execute(f"PREPARE q AS {sql}")
    forms = {
        "query": [sql],
        "cursor": [f"DECLARE c CURSOR FOR {sql}", "FETCH ALL c"],
        "insert": [f"INSERT INTO found (id) {sql} RETURNING id"],
        "execute": [f"EXECUTE q ({position}, {literal(value)})"],
    }
    answers: dict[str, object] = {}
    for form, texts in forms.items():
        try:
            async with db.transaction():
                for text in texts:
                    answers[form] = len(await db.fetch(text, *[position, value] * ("$" in text)))
        except asyncpg.PostgresError as error:
            answers[form] = error.sqlstate
    await db.close()
    return answers


def check() -> list[str]:
    wrong = []
    with Cluster() as c, c.connect() as db:
        db.execute("CREATE TABLE found (id INT)")
        for n, (old, new, stored, test, value, fits) in enumerate(CASES):
            db.execute(f"CREATE TABLE t{n} (id INT PRIMARY KEY, v {old})")
            [(at,)] = db.execute(f"INSERT INTO t{n} VALUES (1, {stored}) RETURNING _position")
            if not CONTROL:
                db.execute(f"ALTER TABLE t{n} ALTER v TYPE {new}")
            sql = f"SELECT id FROM t{n} AS OF POSITION $1 WHERE {test}"
            answers = asyncio.run(ask(c.url, sql, at, value))
            if isinstance(value, str):
                sent = [b"%d" % at, value.encode()]
                result = db.pgconn.exec_params(sql.encode(), sent, None, [0, 1])
                answers["undescribed"] = result.error_field(ord("C")) or result.ntuples
            expected = 1 if fits or CONTROL else "0A000"
            wrong += [
                f"{old} made {new}, {form} with {value}: expected {expected}, got {got}"
                for form, got in answers.items()
                if got != expected
            ]
    return wrong


run(check)
