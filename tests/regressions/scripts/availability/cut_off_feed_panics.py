"""On a projection that has lost the log and is sending clients elsewhere, the change feed panics, and gives XX000.

Steps: three replicas, three projections, default settings. proj1's links to the log go silent; it still hears its peers.
A follower polls the feed of all tables on proj1. Eight other clients read there, so that proj1 starts to shed them.
Expected: YD003 or 57P01, which a client retries elsewhere (P54, transactions.md), and no panic.
With CONTROL=1 there are no other clients, so it does not shed until late.
"""

import asyncio
import contextlib
import os
import threading
import time

import psycopg
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"
SHIFT = 50
cut = threading.Event()


async def pump(reader, writer, is_proj1: bool) -> None:
    with contextlib.suppress(OSError):
        while data := await reader.read(1 << 16):
            while is_proj1 and cut.is_set():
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
        is_proj1 = first.endswith(b"roj1")  # A node's greeting ends with its name.
        await asyncio.gather(pump(reader, forth, is_proj1), pump(back, writer, is_proj1))

    await (await asyncio.start_server(serve, "127.0.0.1", port)).serve_forever()


class Relayed(Cluster):
    def start(self, *names: str, **env: str) -> None:
        for name in names:
            port = self.ports[name]
            if name in self.logs:
                threading.Thread(target=asyncio.run, args=(relay(port),), daemon=True).start()
            super().start(name, DAYBOOK_LISTEN=f"127.0.0.1:{port + SHIFT * (name in self.logs)}")


def ask(db: psycopg.Connection, sql: str) -> str:
    try:
        db.execute(sql)
        return "an answer"
    except psycopg.Error as error:
        return f"{error.sqlstate}: {str(error).splitlines()[0]}"


def check() -> list[str]:
    with Relayed(3, 3) as c:
        follower = c.connect()
        follower.execute("CREATE TABLE rx (id int PRIMARY KEY); INSERT INTO rx VALUES (1)")
        follower.execute("SELECT 1")
        others = [c.connect() for _ in range(0 if CONTROL else 8)]
        cut.set()
        for db in others:
            threading.Thread(target=ask, args=(db, "SELECT 1"), daemon=True).start()
        time.sleep(0.3)
        began = time.monotonic()
        got = ask(follower, "SELECT * FROM daybook.changes(0) AT LEAST POSITION 1")
        print(f"after {time.monotonic() - began:.1f} s: {got}")
        wrong = [f"the feed got {got}"] if got.startswith("XX") else []
        lines = c.output("proj1").read_text().splitlines()
        return wrong + [f"proj1 panicked: {it}" for it in lines if "a bug of its own" in it]


run(check)
