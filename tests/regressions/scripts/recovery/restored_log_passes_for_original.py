"""The original cluster takes the log of a cluster that was restored from it for its own.

Steps: back up cluster A, and restore it as B, as in a drill. Both go on with other writes.
  segment: one replica of A gets B's sealed segments in place of its own.
  bundle:  A's bundle for log1 is unpacked over B's log1 folder, and A's three machines reboot.
Expected (crates/log/README.md): another cluster's segment is never served, and a folder with another cluster's log is refused.
Got: B's log has A's genesis too, which is all that is checked. See the lines printed.
CONTROL=1 makes B with `init`, so that it is no descendant of A.
"""

import contextlib
import os
import shutil
import subprocess
import time
from pathlib import Path

import psycopg
from rig import Cluster, daybook, run, wait_for

CONTROL = os.environ.get("CONTROL") == "1"
TABLES = "CREATE TABLE rx (id int PRIMARY KEY, note text); CREATE TABLE scans (id int PRIMARY KEY, v text)"


def load(c: Cluster, note: str, scans: int) -> None:
    with c.connect() as db:
        db.execute("INSERT INTO rx VALUES (1, %s)", (note,))
        for key in range(scans):
            db.execute("INSERT INTO scans VALUES (%s, %s)", (key, os.urandom(400_000).hex()))
            time.sleep(0.05)


def drill(a: Cluster) -> Path:
    """Runs B, and returns a copy of its log1 folder."""
    backup = a.scratch / "backup"
    daybook("backup", "--config", a.config, "--to", backup).check_returncode()

    def restore(b: Cluster) -> None:
        shutil.rmtree(b.dir)
        logs = [f"127.0.0.1:{b.ports[name]}" for name in b.logs]
        shape = ["--dir", b.dir, "--log", *logs, "--projection", f"127.0.0.1:{b.ports['proj1']}"]
        daybook("restore", "--from", backup, "--keys", a.dir, *shape).check_returncode()
        b.url = (b.dir / "admin.url").read_text().strip()

    with Cluster(logs=3, before_start=None if CONTROL else restore) as b:
        if CONTROL:
            b.connect().execute(TABLES)
        load(b, "of the drill", 30)
        wait_for("sealing", lambda: len(list((b.dir / "log1").glob("*.sealed"))) >= 2)
        b.stop(*b.ports)
        return Path(shutil.copytree(b.dir / "log1", a.scratch / "drill"))


def notes(c: Cluster) -> list[str] | None:
    with contextlib.suppress(TimeoutError, psycopg.Error):
        wait_for("proj1", lambda: c.status()["proj1"]["state"] == "serving", 8)
        return [note for (note,) in c.connect().execute("SELECT note FROM rx")]
    return None


def case(name: str) -> list[str]:
    with Cluster(logs=3) as a:
        a.connect().execute(TABLES)
        theirs = drill(a)
        load(a, "ours", 1)
        a.stop(*a.ports)
        if name == "segment":
            for file in theirs.glob("*.sealed"):
                shutil.copy(file, a.dir / "log1")
        else:
            shutil.rmtree(a.dir / "log1")
            shutil.copytree(theirs, a.dir / "log1")
            subprocess.run(["tar", "-xzf", a.dir / "bundles/log1.tar.gz", "-C", a.dir], check=True)
        for marker in a.markers.iterdir():
            shutil.rmtree(marker)
        shutil.rmtree(a.dir / "proj1")
        a.start(*a.ports)
        seen = notes(a)
        wrong = (
            [f"{name}: A serves {seen}, and not ['ours']"] if seen not in (None, ["ours"]) else []
        )
        for log in a.logs:
            if not a.alive(log):
                errors = [
                    it for it in a.output(log).read_text().splitlines() if it.startswith("error")
                ]
                said = f"{name}: {log} exits with {errors[-1:]}"
                print(said)
                wrong += [said] if log != "log1" else []
        print(sorted(os.listdir(a.dir / "log1")), daybook("status", "--config", a.config).stdout)
        return wrong


run(lambda: case("segment") + case("bundle"))
