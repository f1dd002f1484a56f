"""While the log's disks are full, restarting the leader ends every read and login, with all replicas running.

Needs root, or user namespaces, for small tmpfs disks.
Steps: three log replicas. The leader has the most room, so no handover takes place. Rows are written until a write fails.
Reads still work. The leader's process is then restarted with SIGTERM, as the manual says. CONTROL=1 restarts a follower.
Expected: writes are refused and reads go on. docs/guarantees.md: "A full disk stops that node's writing", and fresh reads
wait only "while no quorum of log replicas is in touch".
Got: the new term's first entry cannot commit, so there is no fresh commit point. Every read gets YD003, and logins 57P03.
"""

import os
import shutil
import subprocess
import sys
import time

import psycopg
from rig import Cluster, daybook, run

if "OWN_MOUNTS" not in os.environ:
    unshare = ["unshare", "--mount"] + ([] if os.geteuid() == 0 else ["--map-root-user"])
    os.execvpe("unshare", [*unshare, sys.executable, *sys.argv], {**os.environ, "OWN_MOUNTS": "1"})

DISKS = {"log1": "10m", "log2": "10m", "log3": "30m"}


def small_disks(c: Cluster) -> None:
    for name, size in DISKS.items():
        folder, aside = c.dir / name, c.scratch / name
        folder.rename(aside)
        folder.mkdir()
        subprocess.run(
            ["mount", "-t", "tmpfs", "-o", f"size={size},mode=700", "small", folder], check=True
        )
        shutil.copytree(aside, folder, dirs_exist_ok=True)


def check() -> list[str]:
    with Cluster(logs=3, before_start=small_disks) as c:
        try:
            daybook("lead", "--config", c.config, "log3").check_returncode()
            db, auditor = c.connect(), c.officer("synced")
            db.execute("CREATE TABLE t (id int PRIMARY KEY, scan bytea)")
            db.execute("INSERT INTO t VALUES (-1, NULL)")
            (position,) = db.execute("SELECT _position FROM t").fetchone()
            try:
                for key in range(400):
                    db.execute("INSERT INTO t VALUES (%s, %b)", (key, os.urandom(100_000)))
                    time.sleep(0.02)
                raise AssertionError("the disks did not fill")
            except psycopg.Error as error:
                print(f"write {key} got {error.sqlstate}")
            auditor.execute("SELECT id FROM t WHERE id = -1")
            name = "log1" if os.environ.get("CONTROL") == "1" else "log3"
            c.stop(name)
            c.start(name)
            time.sleep(12)
            print(daybook("status", "--config", c.config).stdout)
            reads = {
                "a fresh read": lambda: auditor.execute("SELECT id FROM t WHERE id = -1"),
                "a read of the past": lambda: auditor.execute(
                    f"SELECT id FROM t AS OF POSITION {position}"
                ),
                "a login": lambda: c.connect(
                    user="officer", password="pw", connect_timeout="10"
                ).close(),
            }
            wrong = []
            for what, read in reads.items():
                try:
                    read()
                except psycopg.Error as error:
                    wrong.append(f"{what} is refused: {error.sqlstate or ''} {str(error)[-160:]}")
            return wrong
        finally:
            c.kill(*c.processes)
            subprocess.run(["umount", *(c.dir / name for name in DISKS)], check=False)


run(check)
