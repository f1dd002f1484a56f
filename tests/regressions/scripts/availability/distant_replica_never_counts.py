"""A distant log replica that has restarted never counts again while writes go on, though it keeps up with them.

Steps: three log replicas. A relay puts log1 a round trip of 150 ms from the rest. Clients write 10 MB a second,
which log1 follows without trouble. Its machine reboots (a kill, and the marker is removed), and it is back a
second later with its disk. Wait 15 s. Then the leader's machine dies.
Expected: log1 is serving within seconds, and the two that are left elect a leader. crates/log/README.md: "A replica is
confirmed once the entry that first named its incarnation has committed, and its disk holds the log up to the last
incarnation entry", and "One or two machines reboot: the others carry on and confirm them".
Got: its log stays about a quarter of a second behind the leader's, thousands of entries past that entry, but it is
`recovering` for as long as the load lasts. So one more failure stops all writes until that machine returns.
Arguments: the round trip in milliseconds, and megabytes a second.
"""

import asyncio
import json
import os
import random
import shutil
import sys
import threading
import time
import urllib.error
import urllib.request
from typing import Any

import psycopg
from rig import Cluster, daybook, run

ROUND_TRIP_MS, MEGABYTES = map(float, sys.argv[1:] or (150, 10))
ROW_BYTES, WRITERS = 20_000, 4
#: log1 listens this far above its address, and the relay takes the address. Every other node dials log1.
SHIFT = 50


async def pump(reader: asyncio.StreamReader, writer: asyncio.StreamWriter, delay: float) -> None:
    queue: asyncio.Queue[tuple[float, bytes]] = asyncio.Queue()

    async def deliver() -> None:
        while True:
            due, data = await queue.get()
            await asyncio.sleep(max(0, due - time.monotonic()))
            if not data:
                return writer.close()
            if not writer.is_closing():
                writer.write(data)

    task = asyncio.create_task(deliver())
    try:
        while data := await reader.read(1 << 20):
            queue.put_nowait((time.monotonic() + delay, data))
    except OSError:
        pass
    queue.put_nowait((time.monotonic() + delay, b""))
    await task


async def relay(port: int) -> None:
    async def serve(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        try:
            first = await reader.read(1 << 16)
            back, forth = await asyncio.open_connection("127.0.0.1", port + SHIFT)
        except OSError:
            return writer.close()
        forth.write(first)
        delay = ROUND_TRIP_MS / 2000 if first.startswith(b"\xdbdaybook") else 0
        await asyncio.gather(pump(reader, forth, delay), pump(back, writer, delay))

    await (await asyncio.start_server(serve, "127.0.0.1", port)).serve_forever()


class OneFarAway(Cluster):
    def start(self, *names: str, **env: str) -> None:
        for name in names:
            listen = (
                {"DAYBOOK_LISTEN": f"127.0.0.1:{self.ports[name] + SHIFT}"}
                if name == "log1"
                else {}
            )
            super().start(name, **listen)

    def start_relay(self) -> None:
        threading.Thread(target=asyncio.run, args=(relay(self.ports["log1"]),), daemon=True).start()

    def health(self, name: str) -> dict[str, Any]:
        try:
            return json.load(
                urllib.request.urlopen(f"http://127.0.0.1:{self.ports[name]}/health", timeout=2)
            )
        except urllib.error.HTTPError as answer:
            return json.load(answer)
        except OSError:
            return {}


def check() -> list[str]:
    with OneFarAway(logs=3, before_start=OneFarAway.start_relay) as c:
        c.connect().execute("CREATE TABLE t (id bigint PRIMARY KEY, note text)")
        daybook("lead", "--config", c.config, "log2").check_returncode()
        words = [os.urandom(6).hex() for _ in range(200)]
        note, is_done = " ".join(random.choices(words, k=ROW_BYTES // 13)), threading.Event()

        def write(first: int) -> None:
            db, due = c.connect(), time.monotonic()
            for key in range(first, 1 << 60, WRITERS):
                due += ROW_BYTES * WRITERS / MEGABYTES / 1e6
                try:
                    db.execute("INSERT INTO t VALUES (%s, %s)", (key, note))
                except psycopg.Error:
                    return
                if is_done.wait(max(0, due - time.monotonic())):
                    return

        for first in range(WRITERS):
            threading.Thread(target=write, args=(first,), daemon=True).start()
        time.sleep(1)
        c.kill("log1")
        for marker in c.markers.glob("*-log1-*"):
            shutil.rmtree(marker)
        time.sleep(1)
        c.start("log1")
        began, first = time.monotonic(), c.health("log2")["commit_position"]
        while (far := c.health("log1")).get("state") != "serving" and time.monotonic() < began + 15:
            time.sleep(0.2)
        commit, waited = c.health("log2")["commit_position"], time.monotonic() - began
        rate = (commit - first) / waited
        print(
            f"log1 is {far['state']} after {waited:.1f} s, at {rate * ROW_BYTES / 1e6:.1f} MB a second"
        )
        if far["state"] == "serving":
            is_done.set()
            return []
        lag = (commit - far["last_position"]) / rate
        wrong = [
            f"after {waited:.0f} s log1 is still recovering, though only {lag:.2f} s behind the leader"
        ]

        c.kill(c.leader())
        is_done.set()
        try:
            c.connect().execute("INSERT INTO t VALUES (-1, '')")
        except psycopg.Error as error:
            wrong.append(
                f"with two of three replicas running and sound, a write got {error.sqlstate}"
            )
        return wrong


run(check)
