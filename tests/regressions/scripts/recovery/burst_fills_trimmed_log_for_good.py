"""A burst of writes, with no fault, leaves a trimming cluster's disks full of open segments, and writes never resume.

Needs root or user namespaces, for small tmpfs disks.
Promise: docs/trimming.md, "Sizes": a disk needs `--keep-mib` and about 300 MiB. docs/formats.md: a full disk can be
trimmed. P55, P70.
Steps: three replicas keep 0 MiB, on disks of 360 MiB (DISK). Both archives always work. Six clients insert 700 rows of
1 MiB (ROWS), as fast as they can. Then they rest. CONTROL=1 paces them to 8 MiB a second.
Expected: writes may wait for the trimming, and then go on.
Got: appends take all the room that trimming frees. With none left to seal in, nothing can be trimmed again.
"""

import itertools
import os
import shutil
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
from rig import Cluster, run, wait_for
from trimming import Archives

PAUSE = 0.75 if os.environ.get("CONTROL") == "1" else 0
LOGS, DISK, ROWS = (
    int(os.environ.get(*it)) for it in [("LOGS", "3"), ("DISK", "360"), ("ROWS", "700")]
)

if "OWN_MOUNTS" not in os.environ:
    unshare = ["unshare", "--mount"] + ([] if os.geteuid() == 0 else ["--map-root-user"])
    os.execvpe("unshare", [*unshare, sys.executable, *sys.argv], {**os.environ, "OWN_MOUNTS": "1"})


def own_disks(c: Cluster) -> None:
    for name in c.logs:
        folder, first = c.dir / name, c.scratch / f"first-{name}"
        folder.rename(first)
        folder.mkdir()
        mount = ["mount", "-t", "tmpfs", "-o", f"size={DISK}m,mode=700", "small", str(folder)]
        subprocess.run(mount, check=True)
        shutil.copytree(first, folder, dirs_exist_ok=True)


def usage(c: Cluster, name: str) -> str:
    sealed, opened = (
        sum(file.stat().st_size for file in (c.dir / name).glob(kind)) >> 20
        for kind in ("*.sealed", "*.open")
    )
    return f"{name} has {sealed} MiB sealed and {opened} open"


def steps(c: Cluster) -> list[str]:
    Archives(c).trim()
    c.connect().execute("CREATE TABLE scans (id INT PRIMARY KEY, image BYTEA)")
    keys, saved = itertools.count(), []

    def writes() -> bool:
        try:
            with c.connect() as db:
                for _ in range(10):
                    db.execute("INSERT INTO scans VALUES (%s, %b)", [next(keys), os.urandom(2**20)])
                    saved.append(True)
                    time.sleep(PAUSE)
        except psycopg.Error:
            return False
        return True

    def client(_: int) -> None:
        while len(saved) < ROWS and any(writes() for _ in range(3)):
            pass

    with ThreadPoolExecutor(6) as pool:
        list(pool.map(client, range(6)))
    time.sleep(15)
    try:
        wait_for("writes", writes, 15)
        return []
    except TimeoutError:
        disks = "; ".join(usage(c, name) for name in c.logs)
        return [f"30 s after a burst of {len(saved)} MiB, no write succeeds: {disks}"]


def check() -> list[str]:
    with Cluster(logs=LOGS, before_start=own_disks) as c:
        try:
            return steps(c)
        finally:
            c.kill(*c.processes)
            subprocess.run(["umount", *(c.dir / name for name in c.logs)], check=False)


run(check)
