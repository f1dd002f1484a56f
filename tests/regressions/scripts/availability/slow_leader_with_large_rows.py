"""A leader whose uplink turns slow under rows of 2.2 MB is never replaced, and no write commits in time anywhere.

Steps: three log replicas and a projection, with relays between the replicas. Clients insert rows of ROW bytes, at a
rate that the cluster carries well. Then what the leader sends to its two followers is limited to 3 Mbit/s each. The link
between the followers stays quick. CONTROL=1 limits one follower's links instead.
Expected: the followers vote the leader out (docs/failover.md, P72), and no write fails (P56).
Got: each entry over 2 MiB starts the 2 s bound on a full link again.
"""

import asyncio
import contextlib
import os
import threading
import time

import psycopg
from rig import Cluster, daybook, run

CONTROL = os.environ.get("CONTROL") == "1"
ROW, CLIENTS = 2_200_000, 1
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
        c.connect().execute(
            "CREATE TABLE t (id uuid PRIMARY KEY DEFAULT gen_random_uuid(), scan bytea)"
        )
        done, stop = [], threading.Event()

        def write(db: psycopg.Connection) -> None:
            while not stop.wait(PAUSE):
                code = None
                try:
                    db.execute("INSERT INTO t (scan) VALUES (%b)", (os.urandom(ROW),))
                except psycopg.Error as error:
                    code = error.sqlstate or "lost"
                done.append((time.monotonic(), code))

        threads = [
            threading.Thread(target=write, args=(c.connect(),), daemon=True) for _ in range(CLIENTS)
        ]
        [it.start() for it in threads]
        time.sleep(5)
        leader = c.leader()
        print(
            f"before: {len(done)} writes, {sum(bool(it[1]) for it in done)} failed; {leader} leads"
        )
        slow.add(next(it for it in c.logs if it != leader) if CONTROL else leader)
        began = time.monotonic()
        while time.monotonic() < began + SECONDS and c.leader() == leader:
            time.sleep(0.3)
        now, waited = c.leader(), time.monotonic() - began
        time.sleep(6 if now != leader else 0)
        codes = [code for at, code in done if at > began]
        failed = [it for it in codes if it]
        print(
            f"after {waited:.1f} s {now} leads; {len(codes)} writes, {len(failed)} failed {set(failed)}"
        )
        print(daybook("status", "--config", c.config).stdout)
        stop.set()
        if now == leader and not CONTROL:
            return [
                f"the slow {leader} still leads after {SECONDS} s; {len(failed)} of {len(codes)} writes failed"
            ]
        return [f"{len(failed)} writes failed"] if failed else []


run(check)
