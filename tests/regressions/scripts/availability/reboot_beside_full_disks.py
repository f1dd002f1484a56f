"""Two full disks and one reboot stop all writes, and default roles' reads, though four confirmed replicas are in touch.

Five replicas; two followers' disks fill (tmpfs); a third restarts without its marker. CONTROL=1 keeps its marker.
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
            db.execute("CREATE ROLE auditor LOGIN PASSWORD 'pw'; GRANT SELECT ON t TO auditor")
            auditor, wrong = c.connect(user="auditor", password="pw"), []
            victim = next(it for it in ("log3", "log2") if it != c.leader())
            c.kill(victim)
            for marker in [] if CONTROL else c.markers.glob(f"*-{victim}-*"):
                shutil.rmtree(marker)
            c.start(victim)
            time.sleep(5)
            for who, sql in [
                (auditor, "SELECT count(*) FROM t"),
                (db, "INSERT INTO t VALUES (-1, NULL)"),
            ]:
                try:
                    who.execute(sql)
                except psycopg.Error as error:
                    wrong.append(f"{sql}: {error.sqlstate} {error}")
            print(daybook("status", "--config", c.config).stdout)
            for name in SMALL:
                subprocess.run(["mount", "-o", "remount,size=300m", c.dir / name], check=True)
            time.sleep(2)
            c.connect().execute("INSERT INTO t VALUES (-2, NULL)")
            print(
                "with space:",
                c.connect().execute("SELECT count(*) FROM t WHERE id >= 0").fetchone(),
            )
            return wrong
        finally:
            c.kill(*c.processes)
            subprocess.run(["umount", *(c.dir / name for name in SMALL)], check=False)


run(check)
