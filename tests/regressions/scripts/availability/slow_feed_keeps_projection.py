"""One follower's slow link to a projection fails that projection's reads, though the other replicas are quick.

Steps: three log replicas and two projections. A client of proj2 inserts a row of 1.3 MB twice a second, and a client of
proj1 counts the rows. What one follower, the one that feeds proj1, sends to proj1 is then limited to 3 Mbit/s.
CONTROL=1 limits the other follower instead.
Expected: proj1 changes its source within half a second, and no read fails (P56; crates/fetch/README.md).
Got: arriving bytes of a message over 1.2 MB excuse the source for as long as they come.
"""

import asyncio
import contextlib
import os
import threading
import time

import psycopg
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"
ROW, CLIENTS = 1_300_000, 1
PAUSE, MEGABITS = 0.5, 3
SHIFT, SECONDS = 50, 20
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
        await asyncio.gather(
            pump(reader, forth, None), pump(back, writer, name if caller == "roj1" else None)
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
    with Relayed(3, 2) as c:
        c.connect().execute(
            "CREATE TABLE t (id uuid PRIMARY KEY DEFAULT gen_random_uuid(), scan bytea)"
        )
        stop = threading.Event()

        def write(db: psycopg.Connection) -> None:
            while not stop.wait(PAUSE):
                with contextlib.suppress(psycopg.Error):
                    db.execute("INSERT INTO t (scan) VALUES (%b)", (os.urandom(ROW),))

        for _ in range(CLIENTS):
            threading.Thread(target=write, args=(c.connect("proj2"),), daemon=True).start()
        reader, done = c.connect(), []
        time.sleep(5)
        leader = c.leader()
        slow.add([it for it in c.logs if it != leader][CONTROL])
        end = time.monotonic() + SECONDS
        while (began := time.monotonic()) < end:
            code = None
            try:
                reader = c.connect() if reader.closed else reader
                reader.execute("SELECT count(*) FROM t")
            except psycopg.Error as error:
                code = error.sqlstate or "no login"
            done.append((time.monotonic() - began, code))
            time.sleep(0.05)
        stop.set()
        failed = [code for _, code in done if code]
        line = f"{len(done)} reads, {len(failed)} failed {set(failed)}; the slowest took {max(it[0] for it in done):.1f} s"
        print(line, "; the leader stayed:", c.leader() == leader)
        return [line] if failed else []


run(check)
