"""A role with no privilege can fill a projection's memory with what its sessions hold.

Steps, each on a new projection, as a role that may only log in:
  commands:    one session prepares `SET app.note = '<8 MB>'` under many names. These count as 0 bytes.
  statements:  sessions each prepare queries of 5,000 subqueries. These count for far less than they take.
  uploads:     sessions each send all but the end of a 60 MiB message, as over a slow link.
Expected: that role is refused, or disconnected, before the projection grows by 3 GiB. docs/transactions.md
bounds one session's prepared statements at 1 GiB, and CHANGELOG.md has "One client no longer stops the others".
Got: no refusal. The script stops at 3 GiB; without that the kernel ends the projection.
Takes minutes on any build.
"""

import asyncio
import struct
from collections.abc import Callable
from pathlib import Path

import asyncpg
import psycopg
from rig import Cluster, run

GROWTH_MIB = 3072
IsFull = Callable[[], bool]


def prepare(db: psycopg.Connection, name: int, sql: str) -> bool:
    return (
        db.pgconn.prepare(f"s{name}".encode(), sql.encode()).status
        == psycopg.pq.ExecStatus.COMMAND_OK
    )


def commands(c: Cluster, is_full: IsFull) -> str:
    with c.connect(user="guest", password="pw") as db:
        for name in range(1000):
            if not prepare(db, name, f"SET app.note = '{name}{'x' * 8_000_000}'"):
                break
            if is_full():
                return f"one session holds {name + 1} prepared commands"
    return ""


def statements(c: Cluster, is_full: IsFull) -> str:
    sessions = []
    for number in range(40):
        sessions.append(db := c.connect(user="guest", password="pw"))
        for name in range(1000):
            if not prepare(db, name, f"SELECT {number * 1000 + name} IN ({'(SELECT 1),' * 5000}1)"):
                break
            if is_full():
                return f"{len(sessions)} sessions hold prepared queries"
        if name == 0:
            break
    return ""


def uploads(c: Cluster, is_full: IsFull) -> str:
    async def upload() -> str:
        sessions, body = [], b"SELECT '" + b"x" * (60 << 20)
        for _ in range(100):
            db = await asyncpg.connect(
                host="127.0.0.1", port=c.ports["proj1"], user="guest", password="pw", ssl="require"
            )
            sessions.append(db)
            transport = db._transport
            transport.write(b"Q" + struct.pack("!I", len(body) + 6))
            for start in range(0, len(body), 1 << 20):
                transport.write(body[start : start + (1 << 20)])
                for _ in range(3000):
                    if transport.is_closing() or not transport.get_write_buffer_size():
                        break
                    await asyncio.sleep(0.001)
                if transport.is_closing() or transport.get_write_buffer_size():
                    return ""
            if is_full():
                return f"{len(sessions)} sessions hold unfinished messages"
        return ""

    return asyncio.run(upload())


def case(fill: Callable[[Cluster, IsFull], str]) -> list[str]:
    with Cluster() as c, c.connect() as admin:
        admin.execute("CREATE ROLE guest LOGIN PASSWORD 'pw'")
        statm = Path(f"/proc/{c.processes['proj1'].pid}/statm")
        before = int(statm.read_text().split()[1])
        held = fill(c, lambda: (int(statm.read_text().split()[1]) - before) >> 8 > GROWTH_MIB)
        return [f"{held}, in over {GROWTH_MIB} MiB, with no refusal"] if held else []


run(lambda: [line for fill in (commands, statements, uploads) for line in case(fill)])
