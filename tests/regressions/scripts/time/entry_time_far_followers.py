"""Entries are dated before their request when the log replicas are over 100 ms apart, one way.

Steps: three log replicas with one and the same right clock. A relay delays what they send each other
by 200 ms; the projection is near them all. Read the clock, then send an INSERT. Ask `AS OF TIME` of that
reading.
Expected: no row. crates/log/README.md: "on agreeing clocks an entry's time lies between the request and its
acknowledgement".
Got: the row, whose `_time` is about 100 ms before it was sent. The leader takes each late ping for a slow
clock, and holds its own right clock down to them.
"""

import asyncio
import threading
import time
from datetime import UTC, datetime

from rig import Cluster, run

DELAY = 0.2
#: Each log replica listens this far above its address, and the relay takes the address.
SHIFT = 50


async def pump(reader: asyncio.StreamReader, writer: asyncio.StreamWriter, delay: float) -> None:
    queue: asyncio.Queue[tuple[float, bytes]] = asyncio.Queue()

    async def deliver() -> None:
        while True:
            due, data = await queue.get()
            await asyncio.sleep(max(0, due - time.monotonic()))
            if not data:
                return writer.close()
            writer.write(data)

    task = asyncio.create_task(deliver())
    try:
        while data := await reader.read(1 << 16):
            queue.put_nowait((time.monotonic() + delay, data))
    except OSError:
        pass
    queue.put_nowait((time.monotonic() + delay, b""))
    await task


async def relay(port: int) -> None:
    async def serve(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        try:
            first = await reader.read(1 << 16)
            back, forth = await asyncio.open_connection("127.0.0.1", port + SHIFT)
        except OSError:
            return writer.close()
        forth.write(first)
        # A node's greeting ends with its name.
        delay = DELAY if first.startswith(b"\xdbdaybook") and first[-4:-1] == b"log" else 0
        await asyncio.gather(pump(reader, forth, delay), pump(back, writer, delay))

    await (await asyncio.start_server(serve, "127.0.0.1", port)).serve_forever()


class FarApart(Cluster):
    def start(self, *names: str, **env: str) -> None:
        for name in names:
            if name in self.logs:
                port = self.ports[name]
                threading.Thread(target=asyncio.run, args=(relay(port),), daemon=True).start()
                super().start(name, DAYBOOK_LISTEN=f"127.0.0.1:{port + SHIFT}")
            else:
                super().start(name)


def check() -> list[str]:
    wrong = []
    with FarApart(logs=3) as c, c.connect(options="-c daybook.wait_limit=20s") as db:
        db.execute("CREATE TABLE rx (id INT PRIMARY KEY)")
        for row in range(5):
            time.sleep(0.5)
            before = datetime.now(UTC)
            time.sleep(0.02)
            [(stamp,)] = db.execute("INSERT INTO rx VALUES (%s) RETURNING _time", [row])
            time.sleep(0.3)
            if db.execute(
                "SELECT id FROM rx AS OF TIME %s WHERE id = %s", [before, row]
            ).fetchall():
                early = (before - stamp).total_seconds() * 1000 + 20
                wrong.append(
                    f"AS OF TIME shows row {row} before it was sent: dated {early:.0f} ms early"
                )
    return wrong


run(check)
