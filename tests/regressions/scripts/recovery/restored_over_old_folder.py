"""A restored cluster's bundle, unpacked where the old node's folder still is, runs on the old cluster's log.

Steps: back up a cluster of three, and `restore --position P` to undo a write. The old log has gone on into further
segments since P. Unpack the new bundles with the `tar` command of docs/operations.md, (1) over the old data folder on
every machine, and (2) over it on one log replica only, with the others in empty folders.
Expected: docs/backup.md says that old data folders are refused, and that everything after P is undone. So the node
refuses to start and deletes nothing, or it uses the restored log.
Got: the bundle replaces `label` and `vote`, which alone name the cluster. The old segments win the overlap, and the
restored ones are deleted. (1) The new cluster serves the undone write, and `status` finds nothing wrong. (2) The mixed
replica has the highest term, so it is elected, and both sound replicas exit with "too many disks were lost".
"""

import contextlib
import os
import shutil
import subprocess
import time

import psycopg
from rig import Cluster, daybook, run, wait_for


def restore_over(c: Cluster, old_folders: list[str]) -> None:
    db = c.connect()
    db.execute(
        "CREATE TABLE rx (id int PRIMARY KEY, note text); CREATE TABLE scans (id int PRIMARY KEY, v text)"
    )
    for key in range(20):
        db.execute("INSERT INTO scans VALUES (%s, %s)", (key, os.urandom(400_000).hex()))
        if key == 2:
            db.execute("INSERT INTO rx VALUES (1, 'kept')")
            time.sleep(0.3)
            position = c.status()["log1"]["commit_position"]
            db.execute("INSERT INTO rx VALUES (2, 'undone')")
    for name in ("log2", "log1", "log2"):
        daybook("lead", "--config", c.config, name)
    backup, new = c.scratch / "backup", c.scratch / "new"
    daybook("backup", "--config", c.config, "--to", backup).check_returncode()
    time.sleep(1)
    c.stop(*c.ports)

    logs = [f"127.0.0.1:{c.ports[name]}" for name in c.logs]
    shape = ["--dir", new, "--log", *logs, "--projection", f"127.0.0.1:{c.ports['proj1']}"]
    daybook(
        "restore", "--from", backup, "--keys", c.dir, "--position", position, *shape
    ).check_returncode()
    for name in c.ports:
        shutil.rmtree(new / name)
        if name in old_folders:
            shutil.copytree(c.dir / name, new / name)
        subprocess.run(["tar", "-xzf", new / "bundles" / f"{name}.tar.gz", "-C", new], check=True)
    c.config, c.url = new / "cluster.toml", (new / "admin.url").read_text().strip()
    c.start(*c.ports)
    with contextlib.suppress(TimeoutError):
        wait_for("it to serve", lambda: c.status()["proj1"]["state"] == "serving", 5)


def check() -> list[str]:
    wrong = []
    with Cluster(logs=3) as c:
        restore_over(c, list(c.ports))
        with contextlib.suppress(psycopg.OperationalError):
            notes = [note for (note,) in c.connect().execute("SELECT note FROM rx ORDER BY id")]
            if notes != ["kept"]:
                wrong.append(f"over every old folder: expected a refusal or ['kept'], got {notes}")
    with Cluster(logs=3) as c:
        restore_over(c, ["log1"])
        for name in ("log2", "log3"):
            if not c.alive(name):
                error = next(
                    line
                    for line in c.output(name).read_text().splitlines()
                    if line.startswith("error")
                )
                wrong.append(
                    f"over log1's old folder only: {name}, whose folder is sound, exits with {error}"
                )
    return wrong


run(check)
