"""When every link between the replicas turns slow at once, a row that would commit in time gets 40003.

A row of 500 kB passes quickly. Then all links drop to 8 Mbit/s, and a row of 4 MB is inserted, which needs 4 s of its
limit of 6. The followers depose the leader half way, and the row crosses again. CONTROL=1 leaves the first row out.
"""

import asyncio
import contextlib
import os
import threading
import time

import psycopg
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"
MEGABITS = float(os.environ.get("MBIT", "8"))
SHIFT = 50
slow: set[str] = set()


async def pump(reader, writer, sender: str | None) -> None:
    due = 0.0
    with contextlib.suppress(OSError):
        while data := await reader.read(1 << 12 if sender in slow else 1 << 18):
            for at in range(0, len(data), step := 1 << 12 if sender in slow else len(data)):
                if sender in slow:
                    due = (
                        max(due, time.monotonic() - 0.01)
                        + len(data[at : at + step]) * 8 / MEGABITS / 1e6
                    )
                    await asyncio.sleep(max(0, due - time.monotonic()))
                writer.write(data[at : at + step])
            await writer.drain()
    writer.close()


async def relay(name: str, port: int) -> None:
    async def serve(reader, writer) -> None:
        try:
            first = await reader.read(1 << 16)
            back, forth = await asyncio.open_connection("127.0.0.1", port + SHIFT)
        except OSError:
            return writer.close()
        forth.write(first)
        caller = first[-4:].decode(errors="replace")  # A node's greeting ends with its name.
        is_log = caller.startswith("log")
        await asyncio.gather(
            pump(reader, forth, caller if is_log else None),
            pump(back, writer, name if is_log else None),
        )

    await (await asyncio.start_server(serve, "127.0.0.1", port)).serve_forever()


class Relayed(Cluster):
    def start(self, *names: str, **env: str) -> None:
        for name in names:
            port = self.ports[name]
            if name in self.logs:
                threading.Thread(target=asyncio.run, args=(relay(name, port),), daemon=True).start()
            super().start(name, DAYBOOK_LISTEN=f"127.0.0.1:{port + SHIFT * (name in self.logs)}")


def check() -> list[str]:
    with Relayed(3, 1) as c:
        db = c.connect()
        db.execute("CREATE TABLE t (scan bytea); CREATE TABLE b (k int)")
        stop = threading.Event()

        def term() -> int:
            return max(it.get("term") or 0 for it in c.status().values())

        def bystander() -> None:
            own = c.connect()
            while not stop.wait(0.2):
                with contextlib.suppress(psycopg.Error):
                    own.execute("INSERT INTO b VALUES (1)")
                    own.execute("SELECT count(*) FROM b")

        threading.Thread(target=bystander, daemon=True).start()
        db.execute("SET daybook.wait_limit = '5s'")
        if not CONTROL:
            db.execute("INSERT INTO t VALUES (%b)", (os.urandom(500_000),))
        time.sleep(3)
        slow.update(c.logs)
        time.sleep(2)
        first, began = term(), time.monotonic()
        try:
            db.execute("INSERT INTO t VALUES (%b)", (os.urandom(4_000_000),))
        except psycopg.Error as error:
            took, elections = time.monotonic() - began, term() - first
            return [f"{error.sqlstate} after {took:.1f} s and {elections} elections"]
        finally:
            stop.set()
        return []


run(check)
