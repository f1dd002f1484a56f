"""On slow links between log replicas, one large write deposes leader after leader, or stops the log for good.

Steps: three log replicas, with relays that limit the links between them. Small writes commit at once.
  one down:  log3's links carry 8 Mbit/s, and log2 is down. Insert a row of 7 MB, which the link carries in 7 s.
  no fault:  every link carries 25 Mbit/s. Insert a row of 1.9 MB, which a link carries in 0.6 s.
Expected: the row commits, and writes go on. crates/log/README.md: "An entry over 2 MiB goes in pieces ... so that followers
keep hearing their leader". docs/guarantees.md: "A fault may cost time".
Got: bytes that are arriving do not count as hearing a peer, and one message outlasts the longest timeout.
  one down:  the row never commits, and nor does anything after it; fresh reads fail too. The leader resigns, only
             it can win again, and each new term sends the entry from its first piece.
  no fault:  the followers elect another leader, the row is proposed again, and so on until it gets 40003.
"""

import asyncio
import contextlib
import os
import threading
import time

import psycopg
from rig import Cluster, daybook, run

#: Each log replica listens this far above its address, and a relay takes the address.
SHIFT = 50


async def pump(
    reader: asyncio.StreamReader, writer: asyncio.StreamWriter, megabits: float | None
) -> None:
    due = 0.0
    with contextlib.suppress(OSError):
        while data := await reader.read(1 << 14):
            if megabits:
                due = max(due, time.monotonic() - 0.01) + len(data) * 8 / megabits / 1e6
                await asyncio.sleep(max(0, due - time.monotonic()))
            writer.write(data)
            await writer.drain()
    writer.close()


class Relayed(Cluster):
    """Limits the links that these replicas dial. Each dials those with lower numbers."""

    def __init__(self, megabits: float, *diallers: bytes) -> None:
        super().__init__(logs=3, before_start=lambda _: self.start_relays())
        self.megabits, self.diallers = megabits, diallers

    def start_relays(self) -> None:
        for name in self.logs:
            threading.Thread(
                target=asyncio.run, args=(self.relay(self.ports[name]),), daemon=True
            ).start()

    async def relay(self, port: int) -> None:
        async def serve(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
            try:
                first = await reader.read(1 << 16)
                back, forth = await asyncio.open_connection("127.0.0.1", port + SHIFT)
            except OSError:
                return writer.close()
            forth.write(first)
            # A node's greeting ends with its name.
            megabits = self.megabits if first.endswith(self.diallers) else None
            await asyncio.gather(pump(reader, forth, megabits), pump(back, writer, megabits))

        await (await asyncio.start_server(serve, "127.0.0.1", port)).serve_forever()

    def start(self, *names: str, **env: str) -> None:
        for name in names:
            listen = (
                {"DAYBOOK_LISTEN": f"127.0.0.1:{self.ports[name] + SHIFT}"}
                if name in self.logs
                else {}
            )
            super().start(name, **listen)

    def term(self) -> int:
        return max(node.get("term") or 0 for node in self.status().values())


def insert(db: psycopg.Connection, key: int, size: int) -> str | None:
    """Returns the error's code, if there is one."""
    try:
        db.execute("INSERT INTO t VALUES (%s, %b)", (key, os.urandom(size)))
    except psycopg.Error as error:
        return str(error.sqlstate)
    return None


def one_down() -> list[str]:
    with Relayed(8, b"log3") as c, c.connect() as db:
        db.execute("CREATE TABLE t (id int PRIMARY KEY, scan bytea)")
        daybook("lead", "--config", c.config, "log1").check_returncode()
        c.kill("log2")
        assert insert(db, 0, 1) is None
        began, first, key = time.monotonic(), c.term(), 1
        insert(db, -1, 7_000_000)
        while (code := insert(db, key, 1)) and time.monotonic() < began + 30:
            key += 1
        waited, elections = time.monotonic() - began, c.term() - first
        return (
            [f"one down: writes still get {code} after {waited:.0f} s and {elections} elections"]
            if code
            else []
        )


def no_fault() -> list[str]:
    with Relayed(25, b"log2", b"log3") as c, c.connect() as db:
        db.execute("CREATE TABLE t (id int PRIMARY KEY, scan bytea)")
        first = c.term()
        code = insert(db, 0, 1_900_000)
        return [f"no fault: the row got {code}, after {c.term() - first} elections"] if code else []


run(lambda: one_down() + no_fault())
