"""Two full disks give up their confirmations for one rebooted replica, and the log then cannot outlive its leader.

Steps: five log replicas. Two followers' disks fill (small tmpfs; needs root, or user namespaces). A third follower's
machine reboots: it restarts without its marker. Later the leader dies, and then space is freed on both disks.
CONTROL=1 leaves out the reboot.
Expected: four replicas are whole, and three of them never restarted, so freeing space is enough (P68, P3).
Got: both full replicas drew new incarnations, so only two are confirmed. Nothing is served until the dead one returns.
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
SMALL = ("log4", "log5")


def small_disks(c: Cluster) -> None:
    for name in SMALL:
        folder, aside = c.dir / name, c.scratch / name
        folder.rename(aside)
        folder.mkdir()
        subprocess.run(
            ["mount", "-t", "tmpfs", "-o", "size=10m,mode=700", "small", folder], check=True
        )
        shutil.copytree(aside, folder, dirs_exist_ok=True)


def check() -> list[str]:
    with Cluster(logs=5, before_start=small_disks) as c:
        try:
            daybook("lead", "--config", c.config, "log1").check_returncode()
            db = c.connect()
            db.execute("CREATE TABLE t (id int PRIMARY KEY, scan bytea)")
            for key in range(150):
                db.execute("INSERT INTO t VALUES (%s, %b)", (key, os.urandom(100_000)))
            if not CONTROL:
                victim = next(it for it in ("log3", "log2") if it != c.leader())
                c.kill(victim)
                for marker in c.markers.glob(f"*-{victim}-*"):
                    shutil.rmtree(marker)
                c.start(victim)
            time.sleep(6)
            c.kill(c.leader())
            for name in SMALL:
                subprocess.run(["mount", "-o", "remount,size=300m", c.dir / name], check=True)
            end = time.monotonic() + 20
            while time.monotonic() < end:
                try:
                    with c.connect(connect_timeout="5") as new:
                        new.execute("INSERT INTO t VALUES (-1, NULL) ON CONFLICT DO NOTHING")
                    return []
                except psycopg.Error:
                    time.sleep(0.5)
            print(daybook("status", "--config", c.config).stdout)
            return ["20 s after space was freed, four whole replicas serve nothing"]
        finally:
            c.kill(*c.processes)
            subprocess.run(["umount", *(c.dir / name for name in SMALL)], check=False)


run(check)
