"""The log of a cluster that 0.3.0 restored still passes for the original's, even in footers that the new build wrote.

Steps: on 0.3.0 (OLD), back up A and restore it as B, which seals a segment. Both are upgraded, and B seals more.
A's bundle is unpacked over B's folder, and A starts on it after a reboot.
Expected (crates/log/README.md): it stops. Got: A serves B's row. CONTROL=1 uses the new build throughout.
"""

import os
import shutil
import subprocess
import time

import rig
from rig import Cluster, daybook, run, wait_for

NEW = rig.DAYBOOK
OLD = NEW if os.environ.get("CONTROL") == "1" else os.environ["DAYBOOK_THIRD"]


def seal(c: Cluster, count: int) -> None:
    with c.connect() as db:
        while len(list((c.dir / "log1").glob("*.sealed"))) < count:
            db.execute("INSERT INTO scans VALUES (%s)", (os.urandom(200_000).hex(),))
            time.sleep(0.1)


def upgrade(c: Cluster) -> None:
    c.stop("proj1", "log1")
    rig.DAYBOOK = NEW
    c.start("log1", "proj1")
    c.settle()


def check() -> list[str]:
    rig.DAYBOOK = OLD
    with Cluster() as a:
        a.connect().execute("CREATE TABLE t (note text); CREATE TABLE scans (v text)")
        daybook("backup", "--config", a.config, "--to", a.scratch / "backup").check_returncode()
        a.connect().execute("INSERT INTO t VALUES ('ours')")

        def restore(b: Cluster) -> None:
            shutil.rmtree(b.dir)
            shape = [
                "--log",
                f"127.0.0.1:{b.ports['log1']}",
                "--projection",
                f"127.0.0.1:{b.ports['proj1']}",
            ]
            daybook(
                "restore", "--from", a.scratch / "backup", "--keys", a.dir, "--dir", b.dir, *shape
            ).check_returncode()
            b.url = (b.dir / "admin.url").read_text().strip()

        with Cluster(before_start=restore) as b:
            b.connect().execute("INSERT INTO t VALUES ('of the drill')")
            seal(b, 2)
            upgrade(b)
            seal(b, 3)
            upgrade(a)
            b.stop("proj1", "log1")
            a.stop("proj1", "log1")
            for folder in a.dir / "log1", a.dir / "proj1", *a.markers.iterdir():
                shutil.rmtree(folder)
            shutil.copytree(b.dir / "log1", a.dir / "log1")
        subprocess.run(["tar", "-xzf", a.dir / "bundles/log1.tar.gz", "-C", a.dir], check=True)
        a.start("log1", "proj1")
        wait_for(
            "its start",
            lambda: not a.alive("log1") or a.status()["proj1"]["state"] == "serving",
            30,
        )
        print(sorted(os.listdir(a.dir / "log1")), a.output("log1").read_text()[-400:])
        return (
            [f"A serves {a.connect().execute('SELECT note FROM t').fetchall()}"]
            if a.alive("log1")
            else []
        )


run(check)
