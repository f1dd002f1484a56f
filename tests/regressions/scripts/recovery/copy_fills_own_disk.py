"""A projection that was down fills its own disk with a copy of a peer, and then never catches up.

Needs root, for a tmpfs in a mount namespace of its own. `store_memory_mib` is lowered, so that the backlog is larger
than the memory tail, as a real one is.
Steps: load 600 MB. Stop proj2. Commit 2.1 million small writes, and move the horizon, so that proj1's files change.
Start proj2, on a disk of 1.4 times all that proj1 holds. Nothing else is on that disk, and no fault follows.
Expected: it catches up (docs/guarantees.md, promise 5). With CONTROL=1 proj1 is down, so there is no peer to copy, and
proj2 replays the log onto the same disk in under three seconds.
Got: it copies proj1's files beside its own until the disk is full, and keeps them. The copy cannot end, and its own
store cannot flush. It stays `recovering`, after a restart too. The operator has nothing to free.
Takes minutes.
"""

import contextlib
import multiprocessing
import os
import re
import shutil
import subprocess
import sys
import time
from pathlib import Path

import psycopg
from cleanup import clean_up, make_garbage
from rig import Cluster, daybook, run, wait_for

CONTROL = bool(os.environ.get("CONTROL"))
WRITERS, CONNECTIONS, EACH = 3, 40, 700_000


def megabytes(folder: Path) -> int:
    total = 0
    for file in folder.glob("*.run"):
        with contextlib.suppress(OSError):
            total += file.stat().st_size
    return total >> 20


def prepare(c: Cluster) -> None:
    c.config.write_text(
        re.sub(r"store_memory_mib = \d+", "store_memory_mib = 128", c.config.read_text())
    )
    folder = c.dir / "proj2"
    shutil.move(folder, c.scratch / "first")
    folder.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=2g", "tmpfs", folder], check=True)
    shutil.copytree(c.scratch / "first", folder, dirs_exist_ok=True)


def write(conninfo: str, number: int) -> None:
    connections = [psycopg.connect(conninfo, autocommit=True) for _ in range(CONNECTIONS)]
    for db in connections:
        db.pgconn.prepare(b"w", b"INSERT INTO fills VALUES ($1, $2)")
        db.pgconn.enter_pipeline_mode()
    keys = iter(range(number * EACH, (number + 1) * EACH))
    for _ in range(EACH // CONNECTIONS // 100):
        for db in connections:
            for _ in range(100):
                db.pgconn.send_query_prepared(b"w", [b"%d" % next(keys), os.urandom(40)], [0, 1])
                db.pgconn.pipeline_sync()
        for db in connections:
            for _ in range(100):
                result = db.pgconn.get_result()
                assert result.status == 1, result.error_message
                db.pgconn.get_result(), db.pgconn.get_result()


def serves(c: Cluster, seconds: int) -> bool:
    began = time.monotonic()
    with contextlib.suppress(TimeoutError):
        wait_for(
            "proj2", lambda: c.status()["proj2"]["state"] == "serving" or time.sleep(0.3), seconds
        )
        print(f"proj2 serves after {time.monotonic() - began:.1f} s")
        return True
    return False


def scenario(c: Cluster) -> list[str]:
    db, folder = c.connect(), c.dir / "proj2"
    db.execute("CREATE TABLE scans (id int PRIMARY KEY, image bytea)")
    db.execute("CREATE TABLE fills (id int PRIMARY KEY, signature bytea)")
    db.execute("CREATE TABLE stock (id int PRIMARY KEY, count int)")
    db.execute("INSERT INTO stock SELECT g, 0 FROM generate_series(1, 50000) g")
    for key in range(600):
        db.execute("INSERT INTO scans VALUES (%s, %b)", (key, os.urandom(1 << 20)))
    # A cleanup leaves each store in one run, so that later merges need little spare room.
    make_garbage(db, 150)
    clean_up(c, db, "proj1", "proj2")
    time.sleep(5)  # The replaced files give their room back slowly.
    c.stop("proj2")
    for _ in range(80):
        db.execute("UPDATE stock SET count = count + 1")
    writers = [
        multiprocessing.Process(target=write, args=(c.conninfo(), n)) for n in range(WRITERS)
    ]
    for writer in writers:
        writer.start()
    for writer in writers:
        writer.join()
        assert writer.exitcode == 0
    # Another cleanup, so that proj1 no longer has the same files as proj2.
    db.execute("DELETE FROM scans WHERE id % 50 = 0")
    clean_up(c, db, "proj1")
    time.sleep(5)
    whole = megabytes(c.dir / "proj1")
    disk = whole * 7 // 5
    print(f"proj2 holds {megabytes(folder)} MB and proj1 {whole} MB; proj2's disk has {disk} MB")
    subprocess.run(["mount", "-o", f"remount,size={disk}m", folder], check=True)
    if CONTROL:
        c.kill("proj1")
    shutil.copytree(folder, c.scratch / "stopped")
    for _ in range(3):  # how far the copy gets is a matter of timing
        c.start("proj2")
        if not serves(c, 12):
            break
        c.kill("proj2")
        for file in folder.iterdir():
            file.unlink()
        shutil.copytree(c.scratch / "stopped", folder, dirs_exist_ok=True)
    else:
        return []
    if serves(c, 25):
        return []
    c.kill("proj2")
    c.start("proj2")
    if serves(c, 15):
        return ["proj2 was stuck on a full disk for 37 s, and served only after a restart"]
    print(daybook("status", "--config", c.config).stdout)
    at = c.status()["proj2"]["replayed_position"]
    theirs = [file for file in folder.glob("*.run") if (c.dir / "proj1" / file.name).exists()]
    copied = sum(file.stat().st_size for file in theirs) >> 20
    used = f"its files take {megabytes(folder)} of {disk} MB, and {copied} MB of them are proj1's"
    return [
        f"proj2 does not serve after 37 s, a restart and 15 s more. It is at position {at}; {used}"
    ]


def check() -> list[str]:
    with Cluster(projections=2, before_start=prepare) as c:
        try:
            return scenario(c)
        finally:
            c.kill("proj2")
            subprocess.run(["umount", c.dir / "proj2"], check=False)


if __name__ == "__main__":
    if "OWN_MOUNTS" not in os.environ:
        os.execvpe(
            "unshare",
            ["unshare", "--mount", sys.executable, *sys.argv],
            {**os.environ, "OWN_MOUNTS": "1"},
        )
    run(check)
