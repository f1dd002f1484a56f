"""A `restore` that was thought dead wakes up, and wipes the writes of the cluster that a second `restore` made.

Steps: `restore` stalls (here by SIGSTOP; a slow bucket or Ctrl-Z does the same). The operator runs the same command
again, as docs/backup.md says. It exits with 0. The new cluster starts, and acknowledges 20 writes. The first command
then goes on, and ends with an error. Later the nodes are restarted.
Expected: the second command is refused while the first lives, or the first changes nothing of the second's cluster.
Got: the first writes its own genesis segment into every log folder. If its name sorts first, which is one time in two,
every replica deletes its real segment at the restart, and the 20 writes are on no log disk.

CONTROL=1 kills the first command before the second is run.
"""

import contextlib
import os
import signal
import subprocess
import time
from pathlib import Path

import psycopg
import rig
from rig import Cluster, daybook, free_base_port, run, wait_for

CONTROL = os.environ.get("CONTROL") == "1"
TRIES = 3 if CONTROL else 10


def restored(old: Cluster, folder: Path, base: int) -> Cluster:
    new = Cluster(3, 1)
    new.dir, new.config = folder, folder / "cluster.toml"
    new.ports = {"proj1": base, "log1": base + 100, "log2": base + 101, "log3": base + 102}
    new.url = (folder / "admin.url").read_text().strip()
    return new


def attempt(c: Cluster, folder: Path) -> list[str] | None:
    """`None` if the second command was refused."""
    base = free_base_port()
    args = ["restore", "--from", c.scratch / "backup", "--keys", c.dir, "--dir", folder]
    args += ["--logs", 3, "--projections", 1, "--base-port", base]
    first = subprocess.Popen(
        [rig.DAYBOOK, *map(str, args)], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
    )
    new = None
    try:
        while not (folder / "proj1/label").exists() and first.poll() is None:
            time.sleep(0.001)
        time.sleep(0.02)
        first.send_signal(signal.SIGKILL if CONTROL else signal.SIGSTOP)
        if CONTROL:
            first.wait()
        if (folder / "cluster.toml").exists():
            return []
        if daybook(*args).returncode != 0:
            return None
        new = restored(c, folder, base)
        new.start(*new.ports)
        new.settle()
        with new.connect() as db:
            for n in range(20):
                db.execute("INSERT INTO t VALUES (%s, 'new')", [-n])
            position = int(db.info.parameter_status("daybook.position") or 0)
        first.send_signal(signal.SIGCONT)
        first.wait(60)

        new.stop(*new.ports)
        new.start(*new.ports)
        # If log1 refuses the `vote` that the first command left it, the others may never elect a leader.
        with contextlib.suppress(TimeoutError):
            wait_for(
                "proj1 to serve or fail",
                lambda: new.status()["proj1"]["state"] in ("serving", "failed"),
                40,
            )
        try:
            with new.connect() as db:
                seen = db.execute("SELECT count(*) FROM t WHERE v = 'new'").fetchall()
        except psycopg.Error as error:
            seen = str(error).splitlines()[0].split("FATAL:")[-1].strip()
        if seen == [(20,)]:
            return []
        states = {name: node["state"] for name, node in new.status().items()}
        new.kill(*new.ports)
        logs = {
            name: daybook("verify", "--data", folder / name).stdout.split("\n")[0]
            for name in new.logs
        }
        return [
            f"20 writes were acknowledged up to position {position}; got {seen}; {states}; on the disks: {logs}"
        ]
    finally:
        first.kill()
        first.wait()
        if new:
            new.__exit__()


def check() -> list[str]:
    with Cluster() as c:
        with c.connect() as db:
            db.execute("CREATE TABLE t (id INT PRIMARY KEY, v TEXT)")
            db.execute(
                "INSERT INTO t SELECT n, repeat(md5(n::text), 30) FROM generate_series(1, 20000) n"
            )
        daybook("backup", "--config", c.config, "--to", c.scratch / "backup").check_returncode()
        c.stop(*c.ports)
        for n in range(TRIES):
            wrong = attempt(c, c.scratch / f"restored{n}")
            if wrong is None and CONTROL:
                raise RuntimeError("the restore could not be run again")
            if wrong is None or wrong:
                return wrong or []
    return []


run(check)
