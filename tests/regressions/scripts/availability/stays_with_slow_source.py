"""After a short spell in which all its links were slow, a projection stays with the one that still is.

Steps: three replicas, two projections; a client of proj2 inserts 1.3 MB twice a second. All links to proj1 drop to
3 Mbit/s for 4 s. Then two heal, and the one that feeds proj1 does not. CONTROL=1 leaves another one slow instead.
Expected: proj1 moves to a quick source, and serves again within 8 s (P56, P62, P64).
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
SHIFT, SECONDS = 50, 15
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
    slow.clear()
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
        slow.update(c.logs)
        time.sleep(4)
        source = c.status()["proj1"]["source"]
        slow.intersection_update([next(it for it in c.logs if it != source) if CONTROL else source])
        healed = last_failure = time.monotonic()
        end = healed + SECONDS
        while (began := time.monotonic()) < end:
            code = None
            try:
                reader = c.connect() if reader.closed else reader
                reader.execute("SELECT count(*) FROM t")
            except psycopg.Error as error:
                code, last_failure = error.sqlstate or "no login", time.monotonic()
            done.append((time.monotonic() - began, code))
            time.sleep(0.05)
        failed = [code for _, code in done if code]
        line = f"{len(done)} reads, {len(failed)} failed {set(failed)}; the slowest took {max(it[0] for it in done):.1f} s"
        print(
            line,
            "; slow:",
            slow,
            "source now:",
            c.status()["proj1"].get("source"),
            "leader:",
            leader,
        )
        stop.set()
        return [line] if last_failure > healed + 8 else []


# It depends on timing, so it gets three tries.
run(lambda: check() or check() or check())
