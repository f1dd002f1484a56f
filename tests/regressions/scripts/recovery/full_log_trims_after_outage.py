"""Log disks that fill during an archive's outage must be trimmed once it is over.

Needs root, or user namespaces, for a small tmpfs. Takes minutes on a debug build.
Promise: P68, and docs/formats.md: the floor is overwritten in place "so that a full disk can be trimmed".
Steps: a cluster trims. One archive goes away, and writes go on until three log disks of 320 MiB are full. The archive returns.
Expected: the log is trimmed, and takes 150 MiB more.
CONTROL=1 ends the outage before they are full.
"""

import os
import shutil
import subprocess
import sys

import psycopg
from rig import Cluster, daybook, run, wait_for
from trimming import Archives

CONTROL = os.environ.get("CONTROL") == "1"

if "OWN_MOUNTS" not in os.environ:
    unshare = ["unshare", "--mount"] + ([] if os.geteuid() == 0 else ["--map-root-user"])
    os.execvpe("unshare", [*unshare, sys.executable, *sys.argv], {**os.environ, "OWN_MOUNTS": "1"})


def own_disks(c: Cluster) -> None:
    for name in c.logs:
        folder, first = c.dir / name, c.scratch / name
        folder.rename(first)
        folder.mkdir()
        mount = ["mount", "-t", "tmpfs", "-o", "size=320m,mode=700", "small", str(folder)]
        subprocess.run(mount, check=True)
        shutil.copytree(first, folder, dirs_exist_ok=True)


def can_write(c: Cluster) -> bool:
    try:
        with c.connect(connect_timeout="5") as db:
            db.execute("INSERT INTO scans VALUES (%b)", [os.urandom(1 << 20)])
    except psycopg.Error:
        return False
    return True


def is_full(c: Cluster) -> bool:
    nodes = c.status()
    return sum("full" in (nodes[it].get("problem") or "") for it in c.logs) > len(c.logs) // 2


def check() -> list[str]:
    with Cluster(logs=3, before_start=own_disks) as c:
        try:
            archives = Archives(c)
            archives.trim()
            c.connect().execute("CREATE TABLE scans (image bytea)")
            away = archives.two.rename(c.scratch / "away")
            for _ in range(4 if CONTROL else 1000):
                if not can_write(c) and is_full(c):
                    break
            assert CONTROL or is_full(c)
            away.rename(archives.two)
            try:
                for _ in range(150):
                    wait_for("a write", lambda: can_write(c), 90)
            except TimeoutError:
                print(daybook("status", "--config", c.config).stdout)
                print({it.name: it.stat().st_size >> 20 for it in (c.dir / "log1").iterdir()})
                return [
                    f"writes still fail 90 s after the outage; the floors are {archives.floors()}"
                ]
            return []
        finally:
            c.kill(*c.processes)
            subprocess.run(["umount", *(c.dir / name for name in c.logs)], check=False)


run(check)
