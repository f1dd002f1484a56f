"""A cluster whose links to the log replicas can be narrowed, delayed or held, each way by itself."""

import asyncio
import contextlib
import socket
import threading
import time
from collections import defaultdict
from collections.abc import Callable
from dataclasses import dataclass

from rig import Cluster

#: Each log replica listens this far above its address, and a relay takes the address.
SHIFT = 50


@dataclass
class Link:
    bytes_a_second: float | None = None
    delay: float = 0
    is_held: bool = False
    carried_bytes: int = 0
    #: Is asked before each piece is carried, and may take its time.
    #: If it is true, that piece waits until this is replaced.
    holds_at: Callable[[bytes], bool] | None = None

    async def carry(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        flying: asyncio.Queue[tuple[float, bytes]] = asyncio.Queue()

        async def deliver() -> None:
            with contextlib.suppress(OSError), contextlib.closing(writer):
                while (item := await flying.get())[1]:
                    await asyncio.sleep(item[0] - time.monotonic())
                    writer.write(item[1])
                    await writer.drain()

        delivering, free = asyncio.create_task(deliver()), 0.0
        with contextlib.suppress(OSError):
            while data := await reader.read(1 << 13 if self.bytes_a_second else 1 << 18):
                if test := self.holds_at:
                    holds = await asyncio.to_thread(test, data)
                    while holds and self.holds_at is test:
                        await asyncio.sleep(0.01)
                while self.is_held:
                    await asyncio.sleep(0.01)
                if rate := self.bytes_a_second:
                    free = max(free, time.monotonic() - 0.01) + len(data) / rate
                    await asyncio.sleep(free - time.monotonic())
                self.carried_bytes += len(data)
                flying.put_nowait((time.monotonic() + self.delay, data))
        flying.put_nowait((0, b""))
        await delivering


class Linked(Cluster):
    """`c.links["proj1", "log2"]` carries what proj1 sends to log2."""

    def __init__(self, logs: int, projections: int) -> None:
        super().__init__(logs, projections)
        self.links: defaultdict[tuple[str, str], Link] = defaultdict(Link)
        self.relayed: set[str] = set()

    def start(self, *names: str, **env: str) -> None:
        for name in names:
            port = self.ports[name]
            if name in self.logs and name not in self.relayed:
                self.relayed.add(name)
                relay = self.relay(name, socket.create_server(("127.0.0.1", port)))
                threading.Thread(target=asyncio.run, args=(relay,), daemon=True).start()
            listen = f"127.0.0.1:{port + SHIFT * (name in self.logs)}"
            super().start(name, DAYBOOK_LISTEN=listen, **env)

    async def relay(self, name: str, server: socket.socket) -> None:
        async def serve(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
            with contextlib.suppress(OSError), contextlib.closing(writer):
                greeting = await reader.read(1 << 16)
                back, forth = await asyncio.open_connection("127.0.0.1", self.ports[name] + SHIFT)
                forth.write(greeting)
                caller = next((it for it in self.ports if greeting.endswith(it.encode())), "tool")
                await asyncio.gather(
                    self.links[caller, name].carry(reader, forth),
                    self.links[name, caller].carry(back, writer),
                )

        await (await asyncio.start_server(serve, sock=server)).serve_forever()
