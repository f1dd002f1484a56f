"""Log disks that filled during an archive's outage are never trimmed if the leader was lost meanwhile.

Needs root or user namespaces, for small tmpfs disks.
Promise: docs/formats.md: a full disk can be trimmed. P147: an archive that works holds the log. P148, P97: `status`
tells the truth about it.
Steps: three replicas trim. One archive goes away, and rows are written until a follower's disk is full, and then the
leader's. The leader is killed. The archive comes back. CONTROL=1 kills the full follower instead.
Expected: the archive catches up, the full survivor trims, and writes resume, as in the control.
Got: nothing is uploaded, so nothing is trimmed, and nothing is served. `status` still says that the archive is empty.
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

CONTROL = os.environ.get("CONTROL") == "1"

if "OWN_MOUNTS" not in os.environ:
    unshare = ["unshare", "--mount"] + ([] if os.geteuid() == 0 else ["--map-root-user"])
    os.execvpe("unshare", [*unshare, sys.executable, *sys.argv], {**os.environ, "OWN_MOUNTS": "1"})


def own_disks(c: Cluster) -> None:
    for name in c.logs:
        folder, first = c.dir / name, c.scratch / f"first-{name}"
        folder.rename(first)
        folder.mkdir()
        mount = ["mount", "-t", "tmpfs", "-o", "size=800m,mode=700", "small", str(folder)]
        subprocess.run(mount, check=True)
        shutil.copytree(first, folder, dirs_exist_ok=True)


def steps(c: Cluster) -> list[str]:
    archives, keys = Archives(c), itertools.count()
    archives.trim()
    c.connect().execute("CREATE TABLE scans (id INT PRIMARY KEY, image BYTEA)")

    def writes() -> bool:
        try:
            with c.connect() as db:
                for _ in range(20):
                    row = [next(keys), os.urandom(1 << 18)]
                    db.execute("INSERT INTO scans VALUES (%s, %b)", row)
                    time.sleep(0.005)
        except psycopg.Error:
            return False
        return True

    leader = c.leader()
    follower = next(name for name in c.logs if name != leader)
    for name, mib in (follower, 380), (leader, 440):
        subprocess.run(["mount", "-o", f"remount,size={mib}m", c.dir / name], check=True)
    away = archives.two.rename(archives.two.with_suffix(".away"))
    while writes() or writes():
        pass
    assert c.leader() == leader, "the leader changed"
    c.kill(follower if CONTROL else leader)
    time.sleep(12)
    away.rename(archives.two)
    try:
        wait_for("writes", writes, 45)
        return []
    except TimeoutError:
        print(archives.run("status").stdout)
    sealed = sum(file.stat().st_size for file in (c.dir / follower).glob("*.sealed")) >> 20
    return [
        f"45 s after the archive is back, {follower} is still full with {sealed} MiB to trim, "
        f"and proj1 is {c.status()['proj1']['state']}"
    ]


def check() -> list[str]:
    with Cluster(logs=3, before_start=own_disks) as c:
        try:
            return steps(c)
        finally:
            c.kill(*c.processes)
            subprocess.run(["umount", *(c.dir / name for name in c.logs)], check=False)


run(check)
