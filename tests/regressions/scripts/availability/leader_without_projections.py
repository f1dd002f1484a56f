"""A leader that no projection can reach keeps the lead, and the whole cluster stops for as long as that lasts.

Steps: five log replicas and three projections. A relay then drops all that passes between the leader and the
projections, as one wrong firewall rule or route on the leader's machine would. Every other link is sound, so four
log replicas and every projection are in touch with each other. Wait 15 s.

Expected: service resumes. Under partitions, "writes and fresh reads wait while no quorum of log replicas is in touch"
(docs/guarantees.md), and "one sick node fails nobody else's request" (tests/faults/README.md).
Got: no election. No write or fresh read succeeds anywhere, and after ten seconds nor does AS OF or a login.
"""

import asyncio
import contextlib
import threading
import time

import psycopg
from rig import Cluster, daybook, run

SHIFT, WAIT = 50, 15
deaf_ports: set[int] = set()


async def relay(port: int) -> None:
    async def serve(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        greeting = b""

        async def pump(source: asyncio.StreamReader, sink: asyncio.StreamWriter) -> None:
            nonlocal greeting
            with contextlib.suppress(OSError), contextlib.closing(sink):
                while data := await source.read(1 << 16):
                    greeting = greeting or data  # It names the node that called.
                    while port in deaf_ports and b"proj" in greeting:
                        await asyncio.sleep(0.1)
                    sink.write(data)

        with contextlib.suppress(OSError), contextlib.closing(writer):
            back, forth = await asyncio.open_connection("127.0.0.1", port + SHIFT)
            await asyncio.gather(pump(reader, forth), pump(back, writer))

    await (await asyncio.start_server(serve, "127.0.0.1", port)).serve_forever()


class Relayed(Cluster):
    def start(self, *names: str, **env: str) -> None:
        for name in names:
            port = self.ports[name]
            if name in self.logs:
                threading.Thread(target=asyncio.run, args=(relay(port),), daemon=True).start()
            super().start(name, DAYBOOK_LISTEN=f"127.0.0.1:{port + SHIFT * (name in self.logs)}")


def check() -> list[str]:
    with Relayed(5, 3) as c:
        with c.connect() as db:
            db.execute("CREATE TABLE t (id INT)")
        time.sleep(2)
        leader = c.leader()
        deaf_ports.add(c.ports[leader])
        end, errors = time.monotonic() + WAIT, {}
        while time.monotonic() < end:
            for name in c.projections:
                try:
                    with c.connect(name, options="-c daybook.wait_limit=1s") as db:
                        db.execute("INSERT INTO t VALUES (1)")
                    if c.leader() == leader:
                        print("it was served with no change of leader")
                    return []
                except psycopg.Error as error:
                    errors[name] = " ".join(str(error).split())[-110:]
            time.sleep(0.2)
        print(daybook("status", "--config", c.config).stdout)
        return [
            f"after {WAIT} s, {c.leader()} leads and {name} says: {error}"
            for name, error in errors.items()
        ]


run(check)
