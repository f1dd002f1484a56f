"""Promise 5's bound is missed by a distant projection at 25,000 writes a second, on a machine with time to spare.

Steps: five log replicas, and `daybook bench --rate 25000` through proj1. A relay puts proj2 a round trip of 120 ms
from the log. Three times, pause proj2 for 3 s, and time it until it has all that had committed 100 ms, and one way's
delay, before. It needs about four cores.

Expected: within `1 s + B / (A - w)` (docs/guarantees.md), with A the lowest rate that proj2 reports.
Got: about 2.0 s against 1.5 s. It applies nothing for a second: it changes source, and the fetch then starts from
16 KiB and applies nothing before a whole parcel has come. A relay hides TCP's own slow start. With that, a round trip
of 50 ms is enough, and 80 ms gives 4 s against 2 s: see `distant.py` of the outside check.
Argument: the round trip in milliseconds.
"""

import asyncio
import contextlib
import json
import subprocess
import sys
import threading
import time
import urllib.request
from typing import Any

from rig import DAYBOOK, Cluster, run

ROUND_TRIP, SHIFT = float(sys.argv[1]) if sys.argv[1:] else 120, 50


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


def health(c: Cluster, name: str) -> Any:
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    return json.load(
        opener.open(f"http://127.0.0.1:{c.ports[name] + SHIFT * (name in c.logs)}/health")
    )


def overrun(c: Cluster) -> list[str]:
    leader, had = c.leader(), health(c, "proj2")["applied_position"]
    c.pause("proj2")
    time.sleep(3)
    c.resume("proj2")
    healed, committed = time.monotonic(), health(c, leader)["commit_position"]
    commits, rates, took = [(0.0, committed)], [], 0.0
    while (asked := time.monotonic()) < healed + 8:
        commits.append((asked, health(c, leader)["commit_position"]))
        rates.append((page := health(c, "proj2"))["apply_rate"])
        if page["applied_position"] >= max(
            p for t, p in commits if t <= asked - 0.1 - ROUND_TRIP / 2000
        ):
            break
        took = asked - healed
        time.sleep(0.03)
    spare = min(rates) - (commits[-1][1] - committed) / max(0.1, asked - healed)
    bound = 1 + (committed - had) / spare if spare > 0 else 7
    print(
        line
        := f"{committed - had} entries behind, with A = {min(rates)}: {took:.2f} s against {bound:.2f} s"
    )
    time.sleep(3)
    return [line] * (took > bound)


def check() -> list[str]:
    with Relayed(5, 2) as c:
        (near := c.scratch / "near.url").write_text(
            c.url.replace(f",127.0.0.1:{c.ports['proj2']}", "")
        )
        load = "--fixed-horizon --preload=20000 --rate=25000 --seconds=60 --auditors=0 --threads=1 --connections=300"
        command = [
            DAYBOOK,
            "bench",
            "--url-file",
            str(near),
            "--state-dir",
            str(c.scratch / "bench"),
            *load.split(),
        ]
        with subprocess.Popen(
            command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
        ) as bench:
            try:
                time.sleep(6)
                wrong = [line for _ in range(3) for line in overrun(c)]
            finally:
                bench.kill()
    return wrong if len(wrong) > 1 else []


run(check)
