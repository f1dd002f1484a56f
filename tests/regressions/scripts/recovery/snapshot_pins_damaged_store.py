"""A projection that finds damage while it publishes a snapshot keeps the old files, and has no room to rebuild.

Needs root, for a tmpfs in a mount namespace of its own. The disk has 1.6 times the store.
Expected (crates/fetch/README.md): it empties its store, and serves again. With CONTROL=1 no snapshot is under way.
"""

import os
import shutil
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import psycopg
from cleanup import clean_up, make_garbage
from rig import Cluster, daybook, run, wait_for

ROWS = 240


def prepare(c: Cluster) -> None:
    folder = c.dir / "proj1"
    shutil.move(folder, c.scratch / "first")
    folder.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1g", "tmpfs", folder], check=True)
    shutil.copytree(c.scratch / "first", folder, dirs_exist_ok=True)


def reads_all(c: Cluster) -> bool:
    with suppress(psycopg.Error), c.connect(connect_timeout="5") as db:
        return db.execute("SELECT sum(length(image)) FROM scans").fetchall() == [(ROWS << 20,)]
    return False


def scenario(c: Cluster) -> list[str]:
    db, folder, archive = c.connect("proj2"), c.dir / "proj1", c.scratch / "archive"
    daybook("archive", "set", "--config", c.config, archive).check_returncode()
    db.execute("CREATE TABLE scans (id int PRIMARY KEY, image bytea)")
    for key in range(ROWS):
        db.execute("INSERT INTO scans VALUES (%s, %b)", (key, os.urandom(1 << 20)))
    # A cleanup leaves the store in one run, which no merge will read again.
    make_garbage(db, ROWS // 4)
    clean_up(c, db, "proj1", "proj2")
    time.sleep(5)  # The replaced files give their room back slowly.
    subprocess.run(["mount", "-o", f"remount,size={ROWS * 8 // 5}m", folder], check=True)
    with ThreadPoolExecutor() as pool:
        if os.environ.get("CONTROL") != "1":
            pool.submit(daybook, "archive", "snapshot", "--config", c.config, timeout=10)
            wait_for("the first piece", lambda: any(archive.glob("store/*")))
        c.pause("proj1")
        for path in folder.glob("*.run"):
            with path.open("r+b") as file:
                file.seek(100)
                file.write(b"decayed")
        c.resume("proj1")
        reads_all(c)
        with suppress(TimeoutError):
            wait_for("proj1 to serve", lambda: reads_all(c), 60)
            last = int(db.info.parameter_status("daybook.position") or 0)
            wait_for("a flush", lambda: (c.status()["proj1"]["durable_position"] or 0) >= last, 30)
            return []
    print(daybook("status", "--config", c.config).stdout)
    return [f"proj1 is {c.status()['proj1']['state']}, with {shutil.disk_usage(folder)}"]


def check() -> list[str]:
    with Cluster(projections=2, before_start=prepare) as c:
        try:
            return scenario(c)
        finally:
            c.kill("proj1")
            subprocess.run(["umount", c.dir / "proj1"], check=False)


if "OWN_MOUNTS" not in os.environ:
    command = ["unshare", "--mount", sys.executable, *sys.argv]
    os.execvpe("unshare", command, {**os.environ, "OWN_MOUNTS": "1"})
run(check)
