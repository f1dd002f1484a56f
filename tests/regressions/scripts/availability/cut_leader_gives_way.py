"""The leader's links to the projections go silent. Expected: it stays while one projection of three is cut off, and
no follower reaches both of the others. Once all are cut off from it alone, it gives way before any of them has given up
its connection, which takes 1.5 s. CONTROL=1 cuts nothing.
"""

import asyncio
import contextlib
import os
import threading
import time

from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"
SHIFT = 50
cut: set[tuple[int, bytes]] = set()  # A replica's port, and a projection's name.


async def pump(reader, writer, route: tuple[int, bytes]) -> None:
    with contextlib.suppress(OSError):
        while data := await reader.read(1 << 18):
            while route in cut and not CONTROL:
                await asyncio.sleep(0.05)
            writer.write(data)
            await writer.drain()
    writer.close()


async def relay(port: int) -> None:
    async def serve(reader, writer) -> None:
        try:
            first = await reader.read(1 << 16)
            back, forth = await asyncio.open_connection("127.0.0.1", port + SHIFT)
        except OSError:
            return writer.close()
        forth.write(first)
        route = port, first[-5:]  # A node's greeting ends with its name.
        await asyncio.gather(pump(reader, forth, route), pump(back, writer, route))

    await (await asyncio.start_server(serve, "127.0.0.1", port)).serve_forever()


class Relayed(Cluster):
    def start(self, *names: str, **env: str) -> None:
        for name in names:
            port = self.ports[name]
            if name in self.logs:
                threading.Thread(target=asyncio.run, args=(relay(port),), daemon=True).start()
            super().start(name, DAYBOOK_LISTEN=f"127.0.0.1:{port + SHIFT * (name in self.logs)}")


def check() -> list[str]:
    with Relayed(3, 3) as c:
        db = c.connect()
        db.execute("CREATE TABLE t (n int)")
        leader = c.leader()
        first, second = (c.ports[name] for name in c.logs if name != leader)
        cut.update([(first, b"proj1"), (second, b"proj2"), (c.ports[leader], b"proj3")])
        for _ in range(60):
            db.execute("INSERT INTO t VALUES (1)")
            time.sleep(0.05)
        if c.leader() != leader:
            return [f"one projection deposed {leader}"]
        cut.clear()
        c.settle()
        leader = c.leader()
        cut.update((c.ports[leader], name.encode()) for name in c.projections)
        began = time.monotonic()
        db.execute("INSERT INTO t VALUES (2)")
        took = time.monotonic() - began
        print(f"the write took {took:.2f} s")
        return [f"the write took {took:.1f} s"] if took >= 1.5 else []


run(check)
