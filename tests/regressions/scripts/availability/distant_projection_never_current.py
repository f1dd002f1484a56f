"""A distant projection that once falls behind is never current again while the brief's load lasts.

Steps: a relay puts proj2 a round trip of 200 ms from the log. A client of proj1 writes 10 MB a second. proj2 follows
that, 0.1 s behind. It is paused for a second, and then watched for 15 s. `daybook bench --rate 25000` shows the same
at 150 ms.

Expected: within `1 s + B / (A - w)`, a few seconds here, it is as close behind as before, give or take 100 ms
(promise 5, docs/guarantees.md).
Got: it stays about 0.4 s behind for as long as the load lasts, with A well above w. It returns to the live feed only
once it reports a position within 2 MiB of the commit point, and the round trips of a fetch let more than that commit.
Arguments: the round trip in milliseconds, and megabytes a second.
"""

import asyncio
import contextlib
import json
import os
import sys
import threading
import time
import urllib.request
from bisect import bisect_right
from statistics import median

from rig import Cluster, run

ROUND_TRIP, MEGABYTES = map(float, sys.argv[1:] or (200, 10))
SHIFT, WRITES_A_SECOND, WATCH = 50, 200, 15


async def relay(port: int) -> None:
    async def serve(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        loop, greeting = asyncio.get_running_loop(), b""

        async def pump(source: asyncio.StreamReader, sink: asyncio.StreamWriter) -> None:
            nonlocal greeting
            due = 0.0
            with contextlib.suppress(OSError):
                while data := await source.read(1 << 20):
                    greeting = greeting or data  # It names the node that called.
                    due = max(due + 1e-6, loop.time() + ROUND_TRIP / 2000 * (b"proj2" in greeting))
                    loop.call_at(due, lambda data=data: sink.is_closing() or sink.write(data))
            loop.call_at(due + 1e-6, sink.close)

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
    acknowledged: list[tuple[int, float]] = []
    done, opener = threading.Event(), urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with Relayed(1, 2) as c, c.connect() as db:
        db.execute("CREATE TABLE t (id INT PRIMARY KEY, body TEXT)")

        def write() -> None:
            start, size = time.monotonic(), int(MEGABYTES * 1e6 / WRITES_A_SECOND)
            while not done.wait(
                max(0, start + len(acknowledged) / WRITES_A_SECOND - time.monotonic())
            ):
                db.execute(
                    "INSERT INTO t VALUES (%s, %s)",
                    [len(acknowledged), os.urandom(size // 2).hex()],
                )
                acknowledged.append(
                    (int(db.info.parameter_status("daybook.position") or ""), time.monotonic())
                )

        def lags(seconds: float) -> list[float]:
            """The age of the oldest acknowledged write that proj2 lacks, every 50 ms."""
            found, end = [], time.monotonic() + seconds
            while (asked := time.monotonic()) < end:
                page = json.load(opener.open(f"http://127.0.0.1:{c.ports['proj2']}/health"))
                lacking = acknowledged[
                    bisect_right(acknowledged, (page["applied_position"], end)) :
                ]
                found.append(max(0, asked - lacking[0][1]) if lacking else 0)
                time.sleep(0.05)
            return found

        (writer := threading.Thread(target=write)).start()
        try:
            time.sleep(2)
            before = median(lags(3))
            c.pause("proj2")
            time.sleep(1)
            c.resume("proj2")
            after = median(lags(WATCH)[-60:])
        finally:
            done.set()
            writer.join()
    print(f"{before:.2f} s behind before the pause, and {after:.2f} s behind {WATCH} s after it")
    never = after > max(before, ROUND_TRIP / 2000) + 0.1 or before > ROUND_TRIP / 1000 + 0.1
    return [
        f"proj2 was {before:.2f} s behind, and {WATCH} s after a pause it is still {after:.2f} s behind"
    ] * never


run(check)
