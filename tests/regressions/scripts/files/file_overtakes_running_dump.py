"""A dump's connection is held once it has saved a row of table a. A file of b's rows is loaded, and the dump goes on to b.
Expected: b has each row once (P23). CONTROL=1 leaves the file out.
"""

import asyncio
import os
import socket
import subprocess
import threading

from links import Link
from loading import copy, dump, load
from rig import DAYBOOK, Cluster, run


def relayed_url(c: Cluster, link: Link) -> str:
    """The link carries what its clients send to the projection."""
    port, server = c.ports["proj1"], socket.create_server(("127.0.0.1", 0))

    async def serve(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        back, forth = await asyncio.open_connection("127.0.0.1", port)
        await asyncio.gather(link.carry(reader, forth), Link().carry(back, writer))

    async def relay() -> None:
        await (await asyncio.start_server(serve, sock=server)).serve_forever()

    threading.Thread(target=asyncio.run, args=(relay(),), daemon=True).start()
    return c.url.replace(f":{port}/", f":{server.getsockname()[1]}/")


def check() -> list[str]:
    with Cluster() as c, c.connect(options="-c daybook.wait_limit=60s") as db:
        db.execute("CREATE TABLE a (n int); CREATE TABLE b (n int)")
        rows, path, held = [str(n) for n in range(100)], c.scratch / "d.sql", threading.Event()
        path.write_text(dump(copy("a (n)", rows) + copy("b (n)", rows[:20])))

        def counts() -> tuple[int, int]:
            return db.execute("SELECT (SELECT count(*) FROM a), count(*) FROM b").fetchall()[0]

        def has_begun(_: bytes) -> bool:
            if counts()[0]:
                held.set()
            return held.is_set()

        link = Link(holds_at=has_begun)
        command = [DAYBOOK, "import", "--url", relayed_url(c, link), "--part-rows", "1", path]
        with subprocess.Popen(command) as running:
            try:
                assert held.wait(120), "the dump saved no row"
                assert counts() < (100, 0), counts()
                if os.environ.get("CONTROL") != "1":
                    print(load(c, "\n".join(["n", *rows[:20], ""]), "--table", "b").stderr)
            finally:
                link.holds_at = None
        found = counts()
        return [f"the dump exits with {running.returncode}, and a and b have {found} rows"] * (
            found != (100, 20)
        )


run(check)
