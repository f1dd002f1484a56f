"""A lone log replica that restarts on a full disk, during an archive's outage, never trims again. Nothing is served, for good.

Needs root or user namespaces, for small tmpfs disks.
Promise: docs/formats.md, "a full disk can be trimmed"; P147, P96; docs/trimming.md. H60 needs a leader that stays away.
Steps: a cluster trims. One archive goes away. 125 MiB are written, and another file takes the rest of the log's disk.
Writes go on until they fail. The replica's process is killed and started again, with no reboot. The archive returns.
CONTROL=1 restarts nothing. LOGS=3 has three replicas, and passed.
Expected: the archive catches up, over 80 MiB are trimmed, and writes resume.
Got: every node runs, but the projection is `unavailable`. Nothing is archived, trimmed, read or written.
"""

import os
import shutil
import subprocess
import sys
import threading
import time
from contextlib import suppress

import psycopg
from rig import Cluster, daybook, run, wait_for
from trimming import Archives

CONTROL, LOGS = os.environ.get("CONTROL") == "1", int(os.environ.get("LOGS", "1"))

if "OWN_MOUNTS" not in os.environ:
    unshare = ["unshare", "--mount"] + ([] if os.geteuid() == 0 else ["--map-root-user"])
    os.execvpe("unshare", [*unshare, sys.executable, *sys.argv], {**os.environ, "OWN_MOUNTS": "1"})


def own_disks(c: Cluster) -> None:
    for name in c.logs:
        folder, first = c.dir / name, c.scratch / f"first-{name}"
        folder.rename(first)
        folder.mkdir()
        mount = ["mount", "-t", "tmpfs", "-o", "size=360m,mode=700", "small", str(folder)]
        subprocess.run(mount, check=True)
        shutil.copytree(first, folder, dirs_exist_ok=True)


def can_write(c: Cluster, size: int = 1 << 20) -> bool:
    try:
        with c.connect(connect_timeout="5") as db:
            db.execute("INSERT INTO scans VALUES (%b)", [os.urandom(size)])
    except psycopg.Error:
        return False
    return True


def keep_full(c: Cluster, done: threading.Event) -> None:
    while not done.wait(0.005):
        for name in c.logs:
            with (c.dir / name / "other").open("ab", buffering=0) as other, suppress(OSError):
                while other.write(bytes(1 << 20)):
                    pass


def steps(c: Cluster, done: threading.Event) -> list[str]:
    archives = Archives(c)
    archives.trim()
    c.connect().execute("CREATE TABLE scans (image BYTEA)")
    away = archives.two.rename(c.scratch / "away")
    for _ in range(125):
        can_write(c)
    wait_for("sealing", lambda: all(len([*(c.dir / it).glob("*.open")]) == 1 for it in c.logs))
    threading.Thread(target=keep_full, args=(c, done)).start()
    while can_write(c):
        pass
    if not CONTROL:
        c.kill(*c.logs)
        c.start(*c.logs)
    time.sleep(15)
    done.set()
    away.rename(archives.two)
    try:
        wait_for("a write", lambda: can_write(c, 10), 75)
        return []
    except TimeoutError:
        print(daybook("status", "--config", c.config).stdout)
        for name, node in c.status().items():
            print(name, node.get("commit_position"), node.get("last_position"), node["state"])
        return [f"75 s after the archive returned, no write succeeds. Floors: {archives.floors()}"]


def check() -> list[str]:
    done = threading.Event()
    with Cluster(logs=LOGS, before_start=own_disks) as c:
        try:
            return steps(c, done)
        finally:
            done.set()
            c.kill(*c.processes)
            subprocess.run(["umount", "-l", *(c.dir / name for name in c.logs)], check=False)


run(check)
