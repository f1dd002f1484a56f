"""One old segment put back on one log replica gets a discarded write shown, backed up and signed, with no hole.

Steps: five log replicas and two projections, with relays that can cut any link to a replica.
1. log5 stops, and proj2 is cut off. log1 leads, is cut off, and appends a large write that starts a new segment and
   never commits. It is killed, and the others elect a leader.
2. log1 catches up on an earlier copy of its folder, and stops. The segment with the discarded write is put back.
3. log1 and log5 start. log1 reaches only log5, which reaches the leader for a moment. proj2 then reaches log5, and so
   does `daybook backup`.
Expected: nobody sees that write. docs/guarantees.md: "No projection shows an uncommitted entry", with any partitions
and a minority of old or damaged disks.
Got: the old file's name cuts a frame of the true log short, and that frame's commit point covers the discarded entry.
log1 lends it to log5, which commits it. proj2 shows the row. The backup holds it under a signed checkpoint, and takes
nothing more from the cluster. log5, whose disk had no fault, exits at every start.
"""

import asyncio
import contextlib
import json
import os
import shutil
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
                        if self.is_cut(link):
                            break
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


def insert(db: psycopg.Connection, keys: range, size: int) -> None:
    for key in keys:
        db.execute("INSERT INTO scans VALUES (%s, %s)", (key, os.urandom(size)))


def prepare(c: Relayed) -> None:
    shutil.copytree(c.dir / "log1", c.scratch / "earlier")
    c.start_relays()


def check() -> list[str]:
    with Relayed(logs=5, projections=2, before_start=prepare) as c:
        daybook("lead", "--config", c.config, "log1").check_returncode()
        db = c.connect()
        db.execute(
            "CREATE TABLE rx (id int PRIMARY KEY, note text); CREATE TABLE scans (id int PRIMARY KEY, v bytea)"
        )
        # proj2 will be unable to commit a read's record, and would refuse a strict role whatever it had applied.
        db.execute("CREATE ROLE auditor LOGIN PASSWORD 'pw'; GRANT SELECT ON rx TO auditor")
        db.execute("ALTER ROLE auditor SET daybook.read_log = 'synced'")
        second = c.connect(
            "proj2", user="auditor", password="pw", options="-c daybook.wait_limit=200ms"
        )
        db.execute("INSERT INTO rx VALUES (1, 'committed')")
        insert(db, range(1), 600_000)
        insert(db, range(1, 4), 10)
        time.sleep(1)

        c.stop("log5")
        position = c.health("log1")["last_position"] + 1
        db.execute("BEGIN; INSERT INTO rx VALUES (2, 'never committed')")
        insert(db, range(4, 5), 600_000)
        c.is_cut = lambda link: "proj2" in link or ("log1" in link and len(link & set(c.logs)) == 2)
        threading.Thread(target=send, args=(db, "COMMIT"), daemon=True).start()
        (stale,) = wait_for(
            "log1 to append it", lambda: list((c.dir / "log1").glob(f"{position:016}-*.open")), 5
        )
        time.sleep(0.2)
        c.kill("proj1", "log1")
        old = (c.dir / "log1").rename(c.scratch / "old")
        wait_for("a new leader", lambda: c.health("log2")["commit_position"] >= position)

        c.is_cut = lambda link: "proj2" in link
        c.start("proj1")
        wait_for("proj1", lambda: c.health("proj1").get("state") == "serving")
        db = c.connect()
        insert(db, range(5, 8), 10)
        (c.scratch / "earlier").rename(c.dir / "log1")
        c.start("log1")
        wait_for("log1", lambda: c.health("log1").get("state") == "serving")
        c.stop("log1")
        shutil.copy(old / stale.name, stale)
        # So that log5 is far behind, and fetches.
        insert(db, range(10, 20), 600_000)

        leader = next(name for name in c.logs if c.health(name).get("leader"))
        c.is_cut = lambda link: (
            "proj2" in link or (bool(link & {"log1", "log5"}) and link != {"log1", "log5"})
        )
        c.start("log1", "log5")
        wait_for(
            "both to meet", lambda: "log1" not in c.health("log5").get("unreachable", ["log1"])
        )
        time.sleep(0.2)
        apart, c.delay = c.is_cut, 0.12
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

        backup = ["backup", "--config", c.config, "--to", c.scratch / "backup"]
        c.is_cut = lambda link: link != {"log5"} and (len(link) == 1 or apart(link))
        daybook(*backup)
        c.is_cut = apart
        if "different histories" in (later := daybook(*backup).stderr):
            is_signed = (
                daybook("verify", "--data", c.scratch / "backup", "--keys", c.config).returncode
                == 0
            )
            wrong.append(
                f"the backup has the discarded entry (signed: {is_signed}), and its next run says {later}"
            )

        c.is_cut, c.delay = lambda _: False, 0
        for _ in range(2):
            c.start(*(name for name in c.logs if not c.alive(name)))
            time.sleep(2)
        for name in c.logs:
            if not c.alive(name):
                errors = [
                    line
                    for line in c.output(name).read_text().splitlines()
                    if line.startswith("error")
                ]
                wrong.append(f"{name} exits at each start: {errors[-1]}")
        return wrong


run(check)
