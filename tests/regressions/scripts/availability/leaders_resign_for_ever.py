"""With a round trip of 280 ms to the quorum, each new leader resigns before it can hear, and nothing commits again.

Steps: three log replicas, with relays between them. log1 and log2 are side by side, and log3 is a round trip of
280 ms away, as Sydney is from London. log2 leads.
  leader dies:  log2 is killed
  power cut:    all three restart without their markers. A new cluster's first start is the same
Expected: writes go on within a few seconds, since a quorum is sound and in touch. docs/failover.md: "There is
nothing to tune: the timeouts follow what the nodes measure". docs/operations.md: "After a power cut on all five
they recover by themselves".
Got: the term rises about once a second, and no leader lasts. A leader's patience comes from the least round trip
that it has ever had to its nearest peers, whether or not they are alive and enough. That gives 263 ms here, and
the acknowledgement that it needs takes 280.
Argument: the round trip in milliseconds.
"""

import asyncio
import shutil
import sys
import threading
import time

import psycopg
from rig import Cluster, daybook, run

ONE_WAY = float(sys.argv[1] if sys.argv[1:] else 280) / 2000
#: Each log replica listens this far above its address, and a relay takes the address.
SHIFT = 50


async def pump(reader: asyncio.StreamReader, writer: asyncio.StreamWriter, delay: float) -> None:
    queue: asyncio.Queue[tuple[float, bytes]] = asyncio.Queue()

    async def deliver() -> None:
        while True:
            due, data = await queue.get()
            await asyncio.sleep(max(0, due - time.monotonic()))
            if not data:
                return writer.close()
            if not writer.is_closing():
                writer.write(data)

    task = asyncio.create_task(deliver())
    try:
        while data := await reader.read(1 << 16):
            queue.put_nowait((time.monotonic() + delay, data))
    except OSError:
        pass
    queue.put_nowait((time.monotonic() + delay, b""))
    await task


class Relayed(Cluster):
    """Once `is_far`, the links between log3 and the other replicas are slow. The projection is near them all."""

    def __init__(self) -> None:
        super().__init__(logs=3, before_start=lambda _: self.start_relays())
        self.is_far = False

    def start_relays(self) -> None:
        for name in self.logs:
            threading.Thread(target=asyncio.run, args=(self.relay(name),), daemon=True).start()

    def start(self, *names: str, **env: str) -> None:
        for name in names:
            listen = (
                {"DAYBOOK_LISTEN": f"127.0.0.1:{self.ports[name] + SHIFT}"}
                if name in self.logs
                else {}
            )
            super().start(name, **listen)

    async def relay(self, name: str) -> None:
        async def serve(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
            try:
                first = await reader.read(1 << 16)
                back, forth = await asyncio.open_connection("127.0.0.1", self.ports[name] + SHIFT)
            except OSError:
                return writer.close()
            forth.write(first)
            # log3 dials the other two, and a node's greeting ends with its name.
            delay = (
                ONE_WAY
                if self.is_far and first.startswith(b"\xdbdaybook") and first.endswith(b"log3")
                else 0
            )
            await asyncio.gather(pump(reader, forth, delay), pump(back, writer, delay))

        await (await asyncio.start_server(serve, "127.0.0.1", self.ports[name])).serve_forever()


def outcome(case: str, c: Cluster, db: psycopg.Connection) -> list[str]:
    def term() -> int:
        return max(node.get("term") or 0 for node in c.status().values())

    began, first = time.monotonic(), term()
    for key in range(3):
        try:
            db.execute("INSERT INTO t VALUES (%s)", (key,))
            print(
                f"{case}: a write committed after {time.monotonic() - began:.1f} s, in term {term()}"
            )
            return []
        except psycopg.Error as error:
            code = error.sqlstate
    return [
        f"{case}: writes still get {code} after {time.monotonic() - began:.0f} s and {term() - first} elections"
    ]


def case(name: str) -> list[str]:
    with Relayed() as c, c.connect() as db:
        db.execute("CREATE TABLE t (id int PRIMARY KEY)")
        daybook("lead", "--config", c.config, "log2").check_returncode()
        c.stop("log3")
        c.is_far = True
        c.start("log3")
        time.sleep(3)
        db.execute("INSERT INTO t VALUES (-1)")
        if name == "leader dies":
            c.kill("log2")
        else:
            c.kill(*c.logs)
            for marker in c.markers.iterdir():
                shutil.rmtree(marker)
            c.start(*c.logs)
        return outcome(name, c, db)


run(lambda: case("leader dies") + case("power cut"))
