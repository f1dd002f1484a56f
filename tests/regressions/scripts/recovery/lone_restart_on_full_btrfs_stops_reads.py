"""On a full btrfs, a lone log replica that restarts still serves no reads. On ext4 and tmpfs it now does.

Needs root, a loop device and mkfs.btrfs.
Promise: P68, "a full disk stops only that node's writing".
Steps: another file fills the log's disk. The replica is killed, and started again. A `synced` role reads
on a connection that it already has. CONTROL=1 restarts nothing. FS=ext4 changes the file system.
LOGS=3 fills three disks, and restarts the leader.
Expected: the read is answered, as in the control.
Got: YD003 until room is freed. The replica runs, but cannot save a vote, so it never leads.
"""

import itertools
import os
import shutil
import subprocess
import sys
from contextlib import suppress

import psycopg
from rig import Cluster, daybook, run

if "OWN_MOUNTS" not in os.environ:
    command = ["unshare", "--mount", sys.executable, *sys.argv]
    os.execvpe("unshare", command, {**os.environ, "OWN_MOUNTS": "1"})


def own_disk(c: Cluster, name: str) -> None:
    folder, first, image = c.dir / name, c.scratch / f"{name}.first", c.scratch / f"{name}.image"
    folder.rename(first)
    folder.mkdir()
    image.touch()
    os.truncate(image, 130 << 20)
    kind = os.environ.get("FS", "btrfs")
    subprocess.run([f"mkfs.{kind}", "-q", image], check=True, capture_output=True)
    subprocess.run(["mount", "-o", "loop", image, folder], check=True)
    shutil.copytree(first, folder, dirs_exist_ok=True)


def fill(c: Cluster) -> None:
    for name, size in itertools.product(c.logs, (1 << 20, 4096) * 3):
        with suppress(OSError), (c.dir / name / "filler").open("ab", buffering=0) as out:
            while True:
                out.write(os.urandom(size))
        subprocess.run(["sync", "-f", c.dir / name], check=False)


def steps(c: Cluster) -> list[str]:
    db = c.officer("synced")
    db.execute("CREATE TABLE t (id INT); SET daybook.wait_limit = '20s'")
    fill(c)
    leader = c.leader()
    if os.environ.get("CONTROL") != "1":
        c.kill(leader)
        fill(c)
        c.start(leader)
    try:
        db.execute("SELECT count(*) FROM t")
    except psycopg.Error as error:
        print(daybook("status", "--config", c.config).stdout)
        return [f"expected a count, got {error.sqlstate}; the replica runs: {c.alive(leader)}"]
    return []


def check() -> list[str]:
    def own_disks(c: Cluster) -> None:
        for name in c.logs:
            own_disk(c, name)

    with Cluster(logs=int(os.environ.get("LOGS", "1")), before_start=own_disks) as c:
        try:
            return steps(c)
        finally:
            c.kill(*c.processes)
            subprocess.run(["umount", "-l", *(c.dir / name for name in c.logs)], check=False)


run(check)
