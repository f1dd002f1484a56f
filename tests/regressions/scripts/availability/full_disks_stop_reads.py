"""When the log's disks fill up, the leader hands over to a replica that cannot commit, and every read and login is refused.

Steps: three log replicas, each with its data folder on a small tmpfs (needs root, or user namespaces). The disks differ
a little in free space. Rows are written until the second disk is full and a write fails. Nothing else is done to the
cluster. Twelve seconds later, an auditor who is connected reads the present and the past, and another logs in.
CONTROL=1 gives the lead to the replica with the most room first, so that no handover takes place.
Expected: writes are refused, and reads go on, as they do in the control. docs/guarantees.md: "A full disk stops that
node's writing", and fresh reads wait only "while no quorum of log replicas is in touch".
Got: the leader passes the lead to the last replica with room, whose first entry can never commit. Fresh reads get YD003
at once. After ten seconds `AS OF` gets it too, and nobody can log in, until space is freed.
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

CONTROL = os.environ.get("CONTROL") == "1"
DISKS = {"log1": "10m", "log2": "14m", "log3": "18m"}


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
            daybook("lead", "--config", c.config, "log3" if CONTROL else "log2").check_returncode()
            # A strict role is rightly refused while no record can be committed.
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
            time.sleep(12)
            print(daybook("status", "--config", c.config).stdout)

            reads = {
                "a fresh read": lambda: auditor.execute("SELECT id FROM t WHERE id = -1"),
                "a read of the past": lambda: auditor.execute(
                    f"SELECT id FROM t AS OF POSITION {position}"
                ),
                "a login": lambda: c.connect(connect_timeout="10").close(),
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
