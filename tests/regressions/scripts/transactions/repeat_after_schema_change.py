"""A repeat under a request id does not get its first outcome once the table has changed.

Steps: send a write under a request id, change its table, and send the very same request again.
Expected: the first results, as docs/transactions.md promises "even if tables or grants have changed since". For rows that
no longer fit the statement's description, an error from the server will do.
Got: asyncpg is sent the old bytes under the new description, and reads 7 as 0.0000000 and 1094861636 as 'ABCD'. A COPY gets
42P01, as if nothing had been loaded. An insert with a date gets 22023. And a COPY with other options passes for a repeat.
"""

import asyncio

import asyncpg
import psycopg
from psycopg.conninfo import conninfo_to_dict
from rig import Cluster, run


async def returned(c: Cluster, request_id: str, statement: str) -> object:
    given = conninfo_to_dict(c.conninfo())
    db = await asyncpg.connect(
        host=given["host"],
        port=given["port"],
        user=given["user"],
        password=given["password"],
        ssl="require",
    )
    try:
        await db.execute(f"SET daybook.request_id = '{request_id}'")
        return await db.fetchval(statement)
    finally:
        db.terminate()


def outcome(
    c: Cluster, request_id: str, statement: str, *arguments: str, data: str = ""
) -> str | None:
    with c.connect() as db:
        db.execute(f"SET daybook.request_id = '{request_id}'")
        cursor = db.cursor()
        try:
            if not data:
                return cursor.execute(statement, arguments).statusmessage
            with cursor.copy(statement) as copy:
                copy.write(data)
        except psycopg.Error as error:
            return error.sqlstate
        return cursor.statusmessage


def check() -> list[str]:
    wrong = []
    with Cluster() as c, c.connect() as db:
        for old, new, value in [("bigint", "numeric", 7), ("int", "text", 1094861636)]:
            db.execute(f"CREATE TABLE to_{new} (n {old})")
            insert = f"INSERT INTO to_{new} VALUES ({value}) RETURNING n"
            assert asyncio.run(returned(c, new, insert)) == value
            db.execute(f"ALTER TABLE to_{new} ALTER n TYPE {new}")
            try:
                if (again := asyncio.run(returned(c, new, insert))) not in (value, str(value)):
                    wrong.append(
                        f"RETURNING gave {value}, and its repeat after {old} became {new} gave {again!r}"
                    )
            except asyncpg.PostgresError:
                pass

        db.execute("CREATE TABLE loaded (x text); CREATE TABLE visit (seen date)")
        assert outcome(c, "copy", "COPY loaded FROM STDIN", data="a\nb\n") == "COPY 2"
        if (
            got := outcome(c, "copy", "COPY loaded FROM STDIN (FORMAT csv, HEADER)", data="a\nb\n")
        ) != "22023":
            wrong.append(f"a COPY with other options should get 22023, and got {got}")
        db.execute("ALTER TABLE loaded RENAME TO renamed")
        if (got := outcome(c, "copy", "COPY loaded FROM STDIN", data="a\nb\n")) != "COPY 2":
            wrong.append(f"the repeat of a COPY that committed should get COPY 2, and got {got}")

        assert outcome(c, "visit", "INSERT INTO visit VALUES (%s)", "2024-01-01") == "INSERT 0 1"
        db.execute("ALTER TABLE visit ALTER seen TYPE timestamp")
        if (
            got := outcome(c, "visit", "INSERT INTO visit VALUES (%s)", "2024-01-01")
        ) != "INSERT 0 1":
            wrong.append(
                f"the repeat of an insert, byte for byte, should get INSERT 0 1, and got {got}"
            )
    return wrong


run(check)
