"""A projection that is behind answers a token read with "does not exist".

Steps: proj2 misses a CREATE TABLE and an ADD COLUMN, and then cannot reach the log. With asyncpg, read
through it `AT LEAST POSITION $1` and `AS OF POSITION $1`, with the position of an acknowledged write.
A projection that is rebuilding says the same of every table, however old.
Expected: the row, or `YD003` (promise 4), after which a client tries another projection.
Got: `42P01` and `42703`, for a table and a column that exist at that position.
"""

import asyncio

import asyncpg
from rig import Cluster, run, wait_for


async def compare(c: Cluster) -> list[str]:
    writer, wrong = c.connect(), []
    writer.execute("CREATE TABLE rx (id INT PRIMARY KEY)")
    # A strict role's error would wait for the paused log to commit its record, and turn into YD003.
    writer.execute("CREATE ROLE officer SUPERUSER LOGIN PASSWORD 'pw'")
    writer.execute("ALTER ROLE officer SET daybook.read_log = 'synced'")
    reader = await asyncpg.connect(
        host="127.0.0.1",
        port=c.ports["proj2"],
        user="officer",
        password="pw",
        database="daybook",
        ssl="require",
    )
    await reader.execute("SET daybook.wait_limit = '500ms'; SELECT 1")
    c.pause("proj2")
    wait_for("the log to drop proj2", lambda: "peer=proj2" in c.output("log1").read_text())
    writer.execute("CREATE TABLE recalls (id INT PRIMARY KEY); ALTER TABLE rx ADD note TEXT")
    [(token,)] = writer.execute("INSERT INTO recalls VALUES (1) RETURNING _position")
    c.pause("log1")
    c.resume("proj2")
    for query in (
        "SELECT id FROM recalls AT LEAST POSITION $1",
        "SELECT id FROM recalls AS OF POSITION $1",
        "SELECT note FROM rx AT LEAST POSITION $1",
    ):
        try:
            await reader.fetch(query, token)
        except asyncpg.PostgresError as error:
            if error.sqlstate.startswith("42"):
                wrong.append(f"{query}: expected YD003, got {error.sqlstate} {error}")
    reader.terminate()
    return wrong


def check() -> list[str]:
    with Cluster(projections=2) as c:
        return asyncio.run(compare(c))


run(check)
