"""A log replica that catches up fills a disk of the manual's size with open segments, and can then neither seal nor trim.

Needs root or user namespaces for a tmpfs, and about 5 GB of memory.
Promise: docs/trimming.md, "Sizes": a replica's disk needs `--keep-mib` and about 300 MiB of open segments. P69, P74: a
replica that was stopped rejoins by itself. P70: writes go on while a majority is in touch.
Steps: three replicas keep 500 MiB. log3's disk has 500 + 340 MiB, and nothing else uses it. Both archives always work.
640 MiB are written. log3 is stopped, 450 MiB are written, and it is started. After 100 more, log2 stops.
CONTROL=1 leaves log3 running.
Expected: log3 catches up, seals and trims, and writes go on.
Got: its catch-up outruns the sealing. It stays full, with no more sealed than it is to keep. Writes stop with log2.
"""

import itertools
import os
import shutil
import subprocess
import sys
import tempfile
import time

import psycopg
from rig import Cluster, run, wait_for
from trimming import Archives

CONTROL = os.environ.get("CONTROL") == "1"
KEEP, ROOM, MISSED = (
    int(os.environ.get(*it)) for it in [("KEEP", "500"), ("ROOM", "340"), ("MISSED", "450")]
)

if "OWN_MOUNTS" not in os.environ:
    unshare = ["unshare", "--mount"] + ([] if os.geteuid() == 0 else ["--map-root-user"])
    os.execvpe("unshare", [*unshare, sys.executable, *sys.argv], {**os.environ, "OWN_MOUNTS": "1"})


def mount(folder: object, mib: int) -> None:
    options = f"size={mib}m,mode=700"
    subprocess.run(["mount", "-t", "tmpfs", "-o", options, "small", str(folder)], check=True)


def own_disk(c: Cluster) -> None:
    folder, first = c.dir / "log3", c.scratch / "first"
    folder.rename(first)
    folder.mkdir()
    mount(folder, KEEP + ROOM)
    shutil.copytree(first, folder, dirs_exist_ok=True)


def usage(c: Cluster) -> str:
    folder = c.dir / "log3"
    sealed, opened = (
        sum(file.stat().st_size for file in folder.glob(kind)) >> 20
        for kind in ("*.sealed", "*.open")
    )
    return f"{sealed} MiB sealed, {opened} open, {shutil.disk_usage(folder).free >> 20} free"


def steps(c: Cluster) -> list[str]:
    archives, db, keys = Archives(c), c.connect(), itertools.count()
    archives.run("trim", "--keep-mib", KEEP, "--keys", archives.safe).check_returncode()
    db.execute("CREATE TABLE scans (id INT PRIMARY KEY, image BYTEA)")

    def write(mib: int) -> None:
        began = time.monotonic()
        for n in range(mib * 4):
            db.execute("INSERT INTO scans VALUES (%s, %b)", [next(keys), os.urandom(1 << 18)])
            time.sleep(max(0, began + n / 100 - time.monotonic()))

    write(KEEP + 140)
    wait_for("floors", lambda: all(archives.floors()))
    time.sleep(3)
    print("before:", usage(c))
    if not CONTROL:
        c.stop("log3")
    write(MISSED)
    if not CONTROL:
        c.start("log3")
    time.sleep(5)
    print("5 s later:", usage(c))
    write(100)
    last = c.status()[c.leader()]["commit_position"]

    def is_back() -> bool:
        for _ in range(4):
            time.sleep(0.5)
            node = c.status()["log3"]
            if node.get("last_position", 0) < last or node["problem"]:
                return False
        return True

    try:
        wait_for("log3", is_back, 40)
        print("after:", usage(c))
        return []
    except TimeoutError:
        node = c.status()["log3"]
    wrong = [
        f"after 40 s log3 is at {node['last_position']} of {last}, with {usage(c)}. "
        f"Its problem: {node['problem']}. Its trimming's: {node['trim']['problem']}"
    ]
    c.stop("log2")
    time.sleep(2)
    try:
        write(1)
    except psycopg.Error as error:
        wrong.append(f"with log1 and log3 running, a write gets {error.sqlstate}")
    return wrong


def check() -> list[str]:
    tempfile.tempdir = memory = tempfile.mkdtemp()
    mount(memory, 8000)
    try:
        with Cluster(logs=3, before_start=own_disk) as c:
            return steps(c)
    finally:
        subprocess.run(["umount", "-R", memory], check=False)
        os.rmdir(memory)


run(check)
