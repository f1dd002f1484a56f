"""One old open segment, put back into a log replica's folder, makes a discarded write committed there.

Steps: log1 leads, appends a large write that starts a new segment and never commits, and is killed. The others elect a
leader and go on. log1 is started on an earlier copy of its folder, and catches up. It is stopped, and gets one
file back: the segment that begins with the discarded write.
Expected: one old or damaged log disk of three is repaired from the others (docs/guarantees.md).
Got: the old file's name cuts a frame of the true log short, and that frame's commit point is then applied to the
discarded entry. There is no hole, so nothing is mended. log1 starts with that entry as its commit point, so it would
lend it as committed, and exits with "too many disks were lost or rolled back" when it meets the leader.
"""

import contextlib
import os
import shutil
import threading
import time

import psycopg
from rig import Cluster, daybook, run, wait_for


def send(db: psycopg.Connection, statement: str) -> None:
    with contextlib.suppress(psycopg.Error):
        db.execute(statement)


def insert(db: psycopg.Connection, keys: range, size: int) -> None:
    for key in keys:
        db.execute("INSERT INTO rx VALUES (%s, %s)", (key, os.urandom(size)))


def check() -> list[str]:
    with Cluster(
        logs=3, before_start=lambda c: shutil.copytree(c.dir / "log1", c.scratch / "first")
    ) as c:
        daybook("lead", "--config", c.config, "log1").check_returncode()
        db = c.connect()
        db.execute("CREATE TABLE rx (id int PRIMARY KEY, scan bytea)")
        insert(db, range(1), 600_000)
        insert(db, range(10, 13), 10)
        time.sleep(1)
        position = c.status()["log1"]["commit_position"] + 1
        db.execute("BEGIN")
        insert(db, range(20, 21), 600_000)
        c.pause("log2", "log3")
        threading.Thread(target=send, args=(db, "COMMIT"), daemon=True).start()
        time.sleep(0.5)
        c.kill("proj1", *c.logs)
        old = (c.dir / "log1").rename(c.scratch / "old")
        (stale,) = old.glob(f"{position:016}-*.open")

        c.start("log2", "log3", "proj1")
        wait_for("proj1", lambda: c.status()["proj1"]["state"] == "serving")
        insert(c.connect(), range(30, 33), 10)
        (c.scratch / "first").rename(c.dir / "log1")
        c.start("log1")
        c.settle()
        c.stop("log1")
        shutil.copy(stale, c.dir / "log1")

        wrong = []
        c.pause("log2", "log3")
        c.start("log1")
        time.sleep(1)
        said = [line for line in c.output("log1").read_text().splitlines() if "standing" in line][
            -1
        ]
        # The true log has another entry there, and reaches further.
        if said.endswith(f"confirmed=false commit={position}") and stale.name in os.listdir(
            c.dir / "log1"
        ):
            wrong.append(
                f"alone, log1 starts with the discarded entry {position} as its commit point"
            )
        c.resume("log2", "log3")
        wait_for(
            "log1", lambda: not c.alive("log1") or c.status()["log1"]["state"] == "serving", 20
        )
        if not c.alive("log1"):
            error = [
                line
                for line in c.output("log1").read_text().splitlines()
                if line.startswith("error")
            ][-1]
            wrong.append(f"log1 is not repaired, and exits with {error}")
        return wrong


run(check)
