"""A projection that is a few seconds behind refuses `AS OF` and token reads that it can answer, though their records commit.

Steps: a relay gives each of proj2's connections to the log 1 MB a second. A client of proj1 writes 9 MB in small rows.
A client of proj2, at default settings, then reads AS OF a position that proj2 has. The log is sound throughout.
CONTROL=1 leaves out the 9 MB.
Expected: the answer, as in 0.3.0 (P53, P57). The accepted cost covers only "while its record cannot commit".
Got: it waits for proj2 to apply everything before the record's entry, and is refused. proj1 shows the record all the while.
"""

import asyncio
import contextlib
import os
import threading
import time

import psycopg
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"
SHIFT, BYTES_A_SECOND = 50, 1e6


async def relay(port: int) -> None:
    async def serve(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        greeting = b""

        async def pump(source: asyncio.StreamReader, sink: asyncio.StreamWriter) -> None:
            nonlocal greeting
            with contextlib.suppress(OSError):
                while data := await source.read(1 << 14):
                    greeting = greeting or data  # It names the node that called.
                    sink.write(data)
                    await sink.drain()
                    if b"proj2" in greeting:
                        await asyncio.sleep(len(data) / BYTES_A_SECOND)
            sink.close()

        with contextlib.suppress(OSError):
            back, forth = await asyncio.open_connection("127.0.0.1", port + SHIFT)
            await asyncio.gather(pump(reader, forth), pump(back, writer))
        writer.close()

    await (await asyncio.start_server(serve, "127.0.0.1", port)).serve_forever()


class Relayed(Cluster):
    def start(self, *names: str, **env: str) -> None:
        for name in names:
            port = self.ports[name]
            if name in self.logs:
                threading.Thread(target=asyncio.run, args=(relay(port),), daemon=True).start()
            super().start(name, DAYBOOK_LISTEN=f"127.0.0.1:{port + SHIFT * (name in self.logs)}")


def check() -> list[str]:
    with Relayed(3, 2) as c, c.connect() as db, c.connect("proj2") as auditor:
        db.execute("CREATE TABLE t (id int PRIMARY KEY, scan bytea)")
        [(position,)] = db.execute("INSERT INTO t VALUES (-1, NULL) RETURNING _position")
        query = f"SELECT id AS traced FROM t AS OF POSITION {position}".encode()
        auditor.execute(b"SELECT id FROM t")
        for key in range(0 if CONTROL else 90):
            db.execute("INSERT INTO t VALUES (%s, %b)", [key, os.urandom(100_000)])
        seen: list[object] = []
        find = b"SELECT count(*) FROM daybook.reads WHERE projection = 'proj2' AND statement LIKE '%traced%'"
        (
            timer := threading.Timer(1, lambda: seen.extend(db.execute(find).fetchone() or ()))
        ).start()
        began, wrong = time.monotonic(), []
        try:
            auditor.execute(query)
        except psycopg.DatabaseError as error:
            wrong.append(f"{error.sqlstate}: {str(error).splitlines()[0]}")
        took = time.monotonic() - began
        timer.join()
        print(f"the read took {took:.2f} s; after 1 s proj1 showed {seen} record of it")
        return wrong


run(check)
