"""One replica with a full disk keeps a rebooted one from ever counting again, so two sound replicas of three take no write.

Steps: three log replicas, all running and in touch from start to end. One follower's data folder is on a small tmpfs
(needs root, or user namespaces). Rows are written until that disk is full, and the other two go on committing.
The other follower's machine then reboots: its process is stopped, its marker is removed, and it starts again with all
its data. CONTROL=1 leaves the disk with room.
Expected: writes go on. docs/guarantees.md: "A full disk stops that node's writing". crates/log/README.md: "One or two machines
reboot: the others carry on and confirm them".
Got: the rebooted replica holds the whole log, yet stays `recovering`. Every write and fresh read is refused.
`status` says that it "is catching up, at position N+1 of N", and to do nothing about it.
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
LOGS = int(os.environ.get("LOGS", "3"))
FULL = f"log{LOGS}"


def small_disk(c: Cluster) -> None:
    folder, aside = c.dir / FULL, c.scratch / "aside"
    folder.rename(aside)
    folder.mkdir()
    size = "200m" if CONTROL else "11m"  # The witness takes 8 MiB, which leaves the log 3.
    subprocess.run(
        ["mount", "-t", "tmpfs", "-o", f"size={size},mode=700", "small", folder], check=True
    )
    shutil.copytree(aside, folder, dirs_exist_ok=True)


def check() -> list[str]:
    with Cluster(logs=LOGS, before_start=small_disk) as c:
        try:
            daybook("lead", "--config", c.config, "log1").check_returncode()
            db = c.connect()
            db.execute("CREATE TABLE t (id int PRIMARY KEY, scan bytea)")
            for key in range(60):
                db.execute("INSERT INTO t VALUES (%s, %b)", (key, os.urandom(100_000)))
            time.sleep(1)
            assert CONTROL or "full" in c.status()[FULL]["problem"]

            rebooted = c.logs[1 : 1 + LOGS // 2]
            c.stop(*rebooted)
            for name in rebooted:
                shutil.rmtree(next(c.markers.glob(f"*-{name}-*")))
            c.start(*rebooted)

            deadline, errors = time.monotonic() + 30, []
            while time.monotonic() < deadline:
                try:
                    with c.connect(connect_timeout="8") as db:
                        db.execute("INSERT INTO t VALUES (%s, NULL)", (100 + len(errors),))
                    return []
                except psycopg.Error as error:
                    errors.append(error.sqlstate or str(error)[-90:])
                    time.sleep(0.5)
            print(daybook("status", "--config", c.config).stdout)
            states = {name: node["state"] for name, node in c.status().items()}
            return [f"no write in 30 s, with every replica running: {errors}; {states}"]
        finally:
            c.kill(*c.processes)
            subprocess.run(["umount", c.dir / FULL], check=False)


run(check)
