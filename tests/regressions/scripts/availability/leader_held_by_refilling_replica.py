"""A leader that cannot commit keeps the lead, because it counts a replica that is still refilling as part of its quorum.

Steps: five log replicas in three sites: log1 and log2, log3 alone, log4 and log5. log1 leads. log2 is started with an
empty folder, and refills a 60 MB log at 1 MB a second, which stands in for a long log. Then the link between the first
site and the last fails. log3 and the projection still reach everyone, so log3, log4 and log5 are confirmed and in touch.
CONTROL=1 leaves log2 stopped instead of refilling.
Expected: those three elect a leader, as they do in the control. docs/guarantees.md: writes and fresh reads wait only
"while no quorum of log replicas is in touch". docs/operations.md: "Writes need three confirmed replicas".
Got: log1 stays leader and commits nothing, and log3 refuses the others' pre-votes. No write or fresh read succeeds
until log2 has the whole log, and after ten seconds nobody can log in.
"""

import asyncio
import contextlib
import os
import re
import shutil
import threading
import time

import psycopg
from rig import Cluster, daybook, run, wait_for

CONTROL = os.environ.get("CONTROL") == "1"
SHIFT, WAIT, RATE = 50, 20, 1_000_000
cut: set[frozenset[str]] = set()
narrow: set[str] = set()


async def relay(name: str, port: int) -> None:
    async def serve(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        ends: set[str] = set()

        async def pump(source: asyncio.StreamReader, sink: asyncio.StreamWriter) -> None:
            with contextlib.suppress(OSError), contextlib.closing(sink):
                while data := await source.read(1 << 16):
                    if source is reader and not ends:  # The first bytes name the node that called.
                        ends.update(
                            [name, *(it.decode() for it in re.findall(rb"log\d", data[:64]))]
                        )
                    while frozenset(ends) in cut:
                        await asyncio.sleep(0.1)
                    if ends & narrow and len(data) > 2000:
                        await asyncio.sleep(len(data) / RATE)
                    sink.write(data)

        with contextlib.suppress(OSError), contextlib.closing(writer):
            back, forth = await asyncio.open_connection("127.0.0.1", port + SHIFT)
            await asyncio.gather(pump(reader, forth), pump(back, writer))

    await (await asyncio.start_server(serve, "127.0.0.1", port)).serve_forever()


class Relayed(Cluster):
    def start(self, *names: str, **env: str) -> None:
        for name in names:
            port = self.ports[name]
            if name in self.logs and name not in self.processes:
                threading.Thread(target=asyncio.run, args=(relay(name, port),), daemon=True).start()
            super().start(name, DAYBOOK_LISTEN=f"127.0.0.1:{port + SHIFT * (name in self.logs)}")


def check() -> list[str]:
    with Relayed(5, 1) as c:
        db = c.connect()
        db.execute("CREATE TABLE t (id int, scan bytea)")
        for key in range(300):
            db.execute("INSERT INTO t VALUES (%s, %b)", (key, os.urandom(200_000)))
        time.sleep(2)
        c.stop("log2")
        daybook("lead", "--config", c.config, "log1").check_returncode()
        if not CONTROL:
            shutil.rmtree(c.dir / "log2")
            narrow.add("log2")
            c.start("log2")
            wait_for("log2 to start", lambda: c.status()["log2"]["state"] == "recovering")
        time.sleep(2)
        db.execute("INSERT INTO t VALUES (0, NULL)")
        assert c.leader() == "log1"

        cut.update(frozenset((a, b)) for a in ("log1", "log2") for b in ("log4", "log5"))
        began, errors = time.monotonic(), []
        while time.monotonic() < began + WAIT:
            try:
                with c.connect(options="-c daybook.wait_limit=2s") as db:
                    db.execute("INSERT INTO t VALUES (1, NULL)")
                print(
                    f"a write succeeded after {time.monotonic() - began:.1f} s, and {c.leader()} leads"
                )
                return []
            except psycopg.Error as error:
                errors.append(" ".join(str(error).split())[-110:])
            time.sleep(0.2)
        print(daybook("status", "--config", c.config).stdout)
        return [f"no write in {WAIT} s, and {c.leader()} still leads; the last error: {errors[-1]}"]


run(check)
