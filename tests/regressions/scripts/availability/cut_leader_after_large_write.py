"""Just after a large write, a leader that is cut from the projections keeps the lead, and nobody can write.

Steps: three replicas, two projections. A write of 50 MiB commits, and both projections apply it. Then the leader's
links to the projections go silent. The other two replicas reach everyone. A small write follows, with the default limit.
Expected (P56, P96): it commits, since a quorum is in touch and only one node is sick.
With CONTROL=1 the first write is small.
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
cut: set[int] = set()  # Ports of replicas that no projection reaches.


async def pump(reader, writer, port: int | None) -> None:
    with contextlib.suppress(OSError):
        while data := await reader.read(1 << 18):
            while port in cut:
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
        watched = port if first[-4:-1] == b"roj" else None  # A node's greeting ends with its name.
        await asyncio.gather(pump(reader, forth, watched), pump(back, writer, watched))

    await (await asyncio.start_server(serve, "127.0.0.1", port)).serve_forever()


class Relayed(Cluster):
    def start(self, *names: str, **env: str) -> None:
        for name in names:
            port = self.ports[name]
            if name in self.logs:
                threading.Thread(target=asyncio.run, args=(relay(port),), daemon=True).start()
            super().start(name, DAYBOOK_LISTEN=f"127.0.0.1:{port + SHIFT * (name in self.logs)}")


def check() -> list[str]:
    with Relayed(3, 2) as c:
        db, other = c.connect(), c.connect("proj2")
        db.execute("CREATE TABLE t (id int PRIMARY KEY, scan bytea)")
        leader = c.leader()
        scan = os.urandom(1 if CONTROL else 1 << 20)
        db.execute("INSERT INTO t SELECT -g, %b FROM generate_series(1, 50) g", [scan])
        db.execute("SELECT 1")
        other.execute("SELECT 1")
        cut.add(c.ports[leader])
        began, errors = time.monotonic(), []
        for key in range(1, 7):
            try:
                db = c.connect() if db.closed else db
                db.execute(f"INSERT INTO t VALUES ({key}, '')")
                break
            except psycopg.Error as error:
                errors.append(error.sqlstate)
        print(f"no write for {time.monotonic() - began:.1f} s; {leader} led, and now {c.leader()}")
        return [f"small writes got {errors}"] if errors else []


run(check)
