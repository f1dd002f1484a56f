"""A lone log replica that restarts on a full disk gives no commit point, so even a `synced` role reads nothing.

Needs root or user namespaces, for a small tmpfs.
Promise: P68, "a full disk stops only that node's writing"; P3; crates/log/README.md, "reads outlast a leader while
most disks are full". It takes no archive.
Steps: rows are written until the log's disk is full. The replica is stopped with SIGTERM, and started again. A `synced`
role reads. That is repeated, since the new term's first entry may fit in what is left of the last page. CONTROL=1
restarts nothing. LOGS=3 restarts three replicas together.
Expected: the read is answered, as in the control.
Got: the projection is `unavailable`, and refuses every read and login until room is freed.
"""

import os
import shutil
import subprocess
import sys
import time
from contextlib import suppress

import psycopg
from rig import Cluster, run

LOGS = int(os.environ.get("LOGS", "1"))

if "OWN_MOUNTS" not in os.environ:
    unshare = ["unshare", "--mount"] + ([] if os.geteuid() == 0 else ["--map-root-user"])
    os.execvpe("unshare", [*unshare, sys.executable, *sys.argv], {**os.environ, "OWN_MOUNTS": "1"})


def own_disk(c: Cluster) -> None:
    for name in c.logs:
        folder, first = c.dir / name, c.scratch / f"first-{name}"
        folder.rename(first)
        folder.mkdir()
        mount = ["mount", "-t", "tmpfs", "-o", "size=12m,mode=700", "small", str(folder)]
        subprocess.run(mount, check=True)
        shutil.copytree(first, folder, dirs_exist_ok=True)


def steps(c: Cluster) -> list[str]:
    db = c.officer("synced")
    db.execute("CREATE TABLE fill (note BYTEA); SET daybook.wait_limit = '3s'")
    with suppress(psycopg.Error):
        while True:
            db.execute("INSERT INTO fill VALUES (%b)", [os.urandom(700)])
    for restarts in range(1, 21):
        if os.environ.get("CONTROL") != "1":
            c.stop(*c.logs)
            c.start(*c.logs)
        db.execute("SET daybook.wait_limit = '8s'")
        try:
            db.execute("SELECT count(*) FROM fill")
        except psycopg.Error as error:
            time.sleep(15)
            nodes = c.status()
            print({name: (it["state"], it.get("commit_position")) for name, it in nodes.items()})
            if nodes["proj1"]["state"] != "serving":
                return [
                    f"after restart {restarts}, expected a count, got {error.sqlstate}: {error}"
                ]
    return []


def check() -> list[str]:
    with Cluster(logs=LOGS, before_start=own_disk) as c:
        try:
            return steps(c)
        finally:
            c.kill(*c.processes)
            subprocess.run(["umount", "-l", *(c.dir / name for name in c.logs)], check=False)


run(check)
