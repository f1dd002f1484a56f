"""On btrfs, a log replica with a full disk exits at every start, so it can neither serve reads nor trim.

Needs root, a loop device and mkfs.btrfs.
Promise: P68: a full disk stops only that node's writing. docs/formats.md: a full disk can be trimmed. The manual names
no file system.
Steps: a replica on 700 MiB of btrfs trims. One archive goes away, and rows are written until the disk is full. The
replica is restarted, and the archive comes back. CONTROL=1 uses ext4.
Expected: it starts and trims, and writes resume.
Got: it exits, since it cannot write its last write again.
"""

import itertools
import os
import shutil
import subprocess
import sys
import time

import psycopg
from rig import Cluster, run, wait_for
from trimming import Archives

KIND = "ext4" if os.environ.get("CONTROL") == "1" else "btrfs"

if "OWN_MOUNTS" not in os.environ:
    command = ["unshare", "--mount", sys.executable, *sys.argv]
    os.execvpe("unshare", command, {**os.environ, "OWN_MOUNTS": "1"})


def own_disk(c: Cluster) -> None:
    folder, first, image = c.dir / "log1", c.scratch / "first", c.scratch / "image"
    folder.rename(first)
    folder.mkdir()
    image.touch()
    os.truncate(image, 700 << 20)
    subprocess.run([f"mkfs.{KIND}", "-q", image], check=True, capture_output=True)
    subprocess.run(["mount", "-o", "loop", image, folder], check=True)
    shutil.copytree(first, folder, dirs_exist_ok=True)


def steps(c: Cluster) -> list[str]:
    archives, db, keys = Archives(c), c.connect(), itertools.count()
    archives.trim()
    db.execute("CREATE TABLE scans (id INT PRIMARY KEY, image BYTEA)")

    def writes() -> bool:
        try:
            db.execute("INSERT INTO scans VALUES (%s, %b)", [next(keys), os.urandom(1 << 18)])
        except psycopg.Error:
            return False
        return True

    away = archives.two.rename(archives.two.with_suffix(".away"))
    while writes() or writes():
        pass
    c.stop("log1")
    c.start("log1")
    time.sleep(4)
    away.rename(archives.two)
    if not c.alive("log1"):
        c.start("log1")
        time.sleep(4)
    if not c.alive("log1"):
        return [f"it does not start: {c.output('log1').read_text().splitlines()[-1]}"]
    wait_for("writes", writes, 40)
    return []


def check() -> list[str]:
    with Cluster(before_start=own_disk) as c:
        try:
            return steps(c)
        finally:
            c.kill(*c.processes)
            subprocess.run(["umount", c.dir / "log1"], check=False)


run(check)
