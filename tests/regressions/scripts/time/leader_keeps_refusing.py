"""A leader that cannot date entries keeps the lead, though a majority with right clocks is in touch.

Steps: three log replicas. The leader's clock is an hour fast (needs a C compiler), and a relay cuts its link to one
follower. Both followers have right clocks, and reach each other and the projection. After 32 s, write.
CONTROL=1 leaves the link alone.
Expected: the write commits, as in 0.3.0. Writes may be refused only "while no majority of the log's clocks agrees".
Got: YD003, for as long as the link is down. `daybook lead` to the follower in the middle cures it at once.
"""

import asyncio
import os
import subprocess
import threading
import time
from typing import Any

import psycopg
from rig import Cluster, daybook, run

CONTROL = os.environ.get("CONTROL") == "1"
#: Each log replica listens this far above its address, and the relay takes the address.
SHIFT = 50
FAST_CLOCK = """
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t id, struct timespec *out) {
  int result = syscall(SYS_clock_gettime, id, out);
  if (id == CLOCK_REALTIME) out->tv_sec += 3600;
  return result;
}
"""
cut: set[frozenset[str]] = set()


async def pump(
    reader: asyncio.StreamReader, writer: asyncio.StreamWriter, ends: frozenset[str]
) -> None:
    try:
        while (data := await reader.read(1 << 16)) and ends not in cut:
            writer.write(data)
    except OSError:
        pass
    writer.close()


async def relay(name: str, port: int) -> None:
    async def serve(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        try:
            first = await reader.read(1 << 16)
            back, forth = await asyncio.open_connection("127.0.0.1", port + SHIFT)
        except OSError:
            return writer.close()
        forth.write(first)
        ends = frozenset(
            [name, first[-4:].decode("latin-1")]
        )  # A node's greeting ends with its name.
        await asyncio.gather(pump(reader, forth, ends), pump(back, writer, ends))

    await (await asyncio.start_server(serve, "127.0.0.1", port)).serve_forever()


class Relayed(Cluster):
    def settle(self, seconds: int = 60) -> None:
        self.settle_with_wrong_clock()

    def start(self, *names: str, **env: str) -> None:
        library = self.scratch / "fast_clock.so"
        subprocess.run(
            ["cc", "-shared", "-fPIC", "-xc", "-", "-o", library],
            input=FAST_CLOCK,
            text=True,
            check=True,
        )
        for name in names:
            env = {"LD_PRELOAD": str(library)} if name == "log1" else {}
            if name in self.logs:
                threading.Thread(
                    target=asyncio.run, args=(relay(name, self.ports[name]),), daemon=True
                ).start()
                env["DAYBOOK_LISTEN"] = f"127.0.0.1:{self.ports[name] + SHIFT}"
            super().start(name, **env)


def write(db: psycopg.Connection[Any]) -> str | None:
    try:
        [(dated,)] = db.execute("INSERT INTO rx VALUES (1) RETURNING _time")
    except psycopg.DatabaseError as error:
        if error.sqlstate not in ("YD003", "40003"):
            raise
        return f"{error.sqlstate} ({str(error).splitlines()[0]})"
    print(f"committed, dated {dated.timestamp() - time.time():+.3f} s from the true time")
    return None


def check() -> list[str]:
    with Relayed(logs=3) as c, c.connect(options="-c daybook.wait_limit=10s") as db:
        db.execute("CREATE TABLE rx (id int)")
        daybook("lead", "--config", c.config, "log1").check_returncode()
        if not CONTROL:
            cut.add(frozenset(["log1", "log3"]))
        time.sleep(32)  # A silent peer's clock counts for 30 s.
        if not (refusal := write(db)):
            return []
        print(daybook("status", "--config", c.config).stdout)
        leader = c.leader()
        daybook("lead", "--config", c.config, "log2").check_returncode()
        cure = "fails too" if write(db) else "commits"
        return [
            f"two right clocks of three are in touch, but under {leader} a write gets {refusal}; under log2 it {cure}"
        ]


run(check)
