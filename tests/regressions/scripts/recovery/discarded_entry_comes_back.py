"""One missing file on one log replica brings a discarded write back as committed, and a projection shows it.

Steps: five log replicas and two projections, with relays that can cut any link to a replica.
1. log5 stops, and proj2 is cut off. log1 leads, is cut off, and appends a write that never commits.
2. The others elect a leader. log1 rejoins, and starts a new segment where its tail is replaced. The old file keeps
   the discarded entry, and only the new file's name says where it ends. log1 goes on into a third segment while
   its sealing is behind (a preloaded library holds that up, which needs a C compiler).
3. log1 is killed, and the middle one of its three open segments is lost. No other disk has any fault.
4. log1 and log5 start. log1 reaches only log5, which reaches the leader too. proj2 then reaches log5.
Expected: log1 is repaired, and nobody sees that write. docs/guarantees.md: "No projection shows an uncommitted
entry", with any partitions and a minority of damaged disks.
Got: log1 takes the old file's tail for committed, because the third file's commit point is past it, and lends it to
log5, which commits it and feeds it. proj2 answers `AS OF POSITION` with the row, and proj1 without it. Once the links
are back, log1 and log5 exit with "too many disks were lost or rolled back" at every start.
"""

import asyncio
import contextlib
import json
import subprocess
import threading
import time
import urllib.error
import urllib.request
from collections.abc import Callable
from typing import Any

import psycopg
from rig import Cluster, daybook, run, wait_for

#: Each log replica listens this far above its address, and a relay takes the address.
SHIFT = 50
SLOW_SEALING = r"""
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdarg.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
int open64(const char *path, int flags, ...) {
  va_list more;
  va_start(more, flags);
  int mode = va_arg(more, int);
  va_end(more);
  if (strstr(path, "sealing.new")) sleep(60);
  return syscall(SYS_openat, AT_FDCWD, path, flags, mode);
}
"""


class Relayed(Cluster):
    is_cut: Callable[[set[str]], bool] = staticmethod(lambda _: False)

    def start_relays(self) -> None:
        for name in self.logs:
            threading.Thread(target=asyncio.run, args=(self.relay(name),), daemon=True).start()

    def start(self, *names: str, **env: str) -> None:
        for name in names:
            listen = (
                {"DAYBOOK_LISTEN": f"127.0.0.1:{self.ports[name] + SHIFT}"}
                if name in self.logs
                else {}
            )
            super().start(name, **env, **listen)

    async def relay(self, name: str) -> None:
        async def pump(
            reader: asyncio.StreamReader, writer: asyncio.StreamWriter, link: set[str]
        ) -> None:
            with contextlib.suppress(OSError):
                while (data := await reader.read(1 << 18)) and not self.is_cut(link):
                    # So that log5 has fed proj2, or has been cut off again, before the leader contradicts it.
                    if "log5" in link and link & {"log2", "log3", "log4"}:
                        await asyncio.sleep(self.delay)
                    writer.write(data)
            writer.close()

        async def serve(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
            try:
                first = await reader.read(1 << 16)
                back, forth = await asyncio.open_connection("127.0.0.1", self.ports[name] + SHIFT)
            except OSError:
                return writer.close()
            forth.write(first)
            # A node's greeting ends with its name.
            link = {name, *(node for node in self.ports if first.endswith(node.encode()))}
            await asyncio.gather(pump(reader, forth, link), pump(back, writer, link))

        self.delay = 0.0
        await (await asyncio.start_server(serve, "127.0.0.1", self.ports[name])).serve_forever()

    def health(self, name: str) -> dict[str, Any]:
        port = self.ports[name] + SHIFT * (name in self.logs)
        try:
            return json.load(urllib.request.urlopen(f"http://127.0.0.1:{port}/health", timeout=2))
        except urllib.error.HTTPError as answer:
            return json.load(answer)
        except OSError:
            return {}


def notes(db: psycopg.Connection, position: int) -> list[str] | str | None:
    try:
        return [
            note for (note,) in db.execute("SELECT note FROM rx AS OF POSITION %s", (position,))
        ]
    except psycopg.Error as error:
        return error.sqlstate


def send(db: psycopg.Connection, statement: str) -> None:
    with contextlib.suppress(psycopg.Error):
        db.execute(statement)


def check() -> list[str]:
    with Relayed(logs=5, projections=2, before_start=Relayed.start_relays) as c:
        library = str(c.scratch / "slow_sealing.so")
        subprocess.run(
            ["cc", "-shared", "-fPIC", "-xc", "-", "-o", library],
            input=SLOW_SEALING,
            text=True,
            check=True,
        )
        c.stop("log1")
        c.start("log1", LD_PRELOAD=library)
        c.settle()
        daybook("lead", "--config", c.config, "log1").check_returncode()
        db = c.connect()
        db.execute(
            "CREATE TABLE rx (id int PRIMARY KEY, note text); CREATE TABLE scans (id int PRIMARY KEY, v text)"
        )
        # proj2 will be unable to commit a read's record, and would refuse a strict role whatever it had applied.
        db.execute("CREATE ROLE auditor LOGIN PASSWORD 'pw'; GRANT SELECT ON rx TO auditor")
        db.execute("ALTER ROLE auditor SET daybook.read_log = 'synced'")
        second = c.connect(
            "proj2", user="auditor", password="pw", options="-c daybook.wait_limit=200ms"
        )
        db.execute("INSERT INTO rx VALUES (1, 'committed')")
        time.sleep(1)

        def is_lonely(link: set[str]) -> bool:
            return "log1" in link and len(link & set(c.logs)) == 2

        c.stop("log5")
        position = c.health("log1")["last_position"] + 1
        c.is_cut = lambda link: "proj2" in link or is_lonely(link)
        threading.Thread(
            target=send, args=(db, "INSERT INTO rx VALUES (2, 'never committed')"), daemon=True
        ).start()
        wait_for("log1 to append it", lambda: c.health("log1")["last_position"] >= position, 5)
        c.kill("proj1")
        wait_for("a new leader", lambda: c.health("log2")["commit_position"] >= position)

        c.is_cut = lambda link: "proj2" in link
        c.start("proj1")
        wait_for("proj1", lambda: c.health("proj1").get("state") == "serving")
        db = c.connect()
        for key in range(40):
            db.execute("INSERT INTO scans VALUES (%s, repeat(' ', 1800000))", (key,))
        wait_for("a third segment", lambda: len(list((c.dir / "log1").glob("*.open"))) >= 3, 5)
        time.sleep(0.2)
        c.kill("log1")
        sorted((c.dir / "log1").glob("*.open"))[1].unlink()

        leader = next(name for name in c.logs if c.health(name).get("leader"))
        c.is_cut = lambda link: (
            "proj2" in link or (bool(link & {"log1", "log5"}) and link != {"log1", "log5"})
        )
        c.start("log1", "log5")
        wait_for(
            "both to meet", lambda: "log1" not in c.health("log5").get("unreachable", ["log1"])
        )
        time.sleep(0.2)
        apart, c.delay = c.is_cut, 0.05
        c.is_cut = lambda link: apart(link) and link != {"log5", leader}
        wait_for(
            "log5 to fetch",
            lambda: not c.alive("log5") or c.health("log5").get("commit_position", 0) >= position,
        )
        c.is_cut = lambda link: apart(link) and link != {"log5", "proj2"}

        wrong, true = [], notes(db, position)
        with contextlib.suppress(TimeoutError):
            wait_for("proj2 to apply it", lambda: isinstance(notes(second, position), list), 4)
        if isinstance(shown := notes(second, position), list) and shown != true:
            wrong.append(f"AS OF POSITION {position} gives {true} on proj1, and {shown} on proj2")

        c.is_cut, c.delay = lambda _: False, 0
        for _ in range(2):
            c.start(*(name for name in c.logs if not c.alive(name)))
            time.sleep(2)
        for name in c.logs:
            if not c.alive(name):
                wrong.append(
                    f"{name} exits at each start: {c.output(name).read_text().splitlines()[-1]}"
                )
        return wrong


run(check)
