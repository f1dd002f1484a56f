"""An archive that is full for a moment never gets another snapshot, unless it has room for a whole second copy.

Needs root, for a tmpfs in a mount namespace of its own.
Promise: docs/snapshots.md (a snapshot copies only the new files, and "the cluster keeps trying"); P158.
Steps: an archive has the log, a snapshot of 18 MiB, and about 10 MiB free. Someone else's file fills that disk
while a small snapshot is taken, and is deleted as soon as the publisher has met the full disk.
Expected: the snapshot, which needs under 1 MiB, is finished, as on 0.5.0.
Got: every later attempt copies the whole store, fills the disk and fails.
CONTROL=1 deletes that file just before the snapshot.
"""

import json
import os
import subprocess
import sys
import time
from contextlib import suppress
from pathlib import Path

from rig import DAYBOOK, Cluster, daybook, run, wait_for

CONTROL = os.environ.get("CONTROL") == "1"


def scenario(c: Cluster) -> list[str]:
    admin, disk = c.connect(), c.scratch / "disk"
    snapshot = ["archive", "snapshot", "--config", str(c.config)]

    def status() -> dict:
        return json.loads(daybook("archive", "status", "--json", "--config", c.config).stdout)

    def free() -> int:
        return os.statvfs(disk).f_bavail * os.statvfs(disk).f_bsize

    def write(rows: int) -> int:
        for _ in range(rows):
            admin.execute("INSERT INTO scans VALUES (%b)", (os.urandom(1 << 18),))
        return int(admin.info.parameter_status("daybook.position"))

    admin.execute("CREATE TABLE scans (image BYTEA)")

    def largest_runs() -> list[Path]:
        folders = [c.dir / name for name in c.projections]
        return [max(it.glob("*.run"), key=lambda run: run.stat().st_size) for it in folders]

    write(72)
    # Each snapshot adds a run. The large one must be merged now, or the small snapshot would have to copy it.
    daybook("archive", "set", "--config", c.config, c.scratch / "early").check_returncode()
    for _ in range(4):
        write(1)
        daybook(*snapshot).check_returncode()
    daybook("archive", "set", "--config", c.config, disk / "archive").check_returncode()
    daybook(*snapshot).check_returncode()
    last, runs = write(3), largest_runs()
    wait_for("the archive", lambda: status()["archived_position"] >= last)
    other = disk / "other"
    other.write_bytes(bytes(free() - (400 << 10)))
    if CONTROL:
        time.sleep(3)
        other.unlink()
    with subprocess.Popen([DAYBOOK, *snapshot]) as asking:

        def has_met_it() -> bool:
            seen = status()["archives"][0]
            return seen["problem"] or seen["snapshot_problem"] or asking.poll() is not None

        try:
            began = time.monotonic()
            wait_for("the full disk", has_met_it)
            other.unlink(missing_ok=True)
            print(f"after {time.monotonic() - began:.1f} s, {free() >> 20} MiB are free")
            with suppress(TimeoutError):
                wait_for("the snapshot", lambda: status()["snapshot_position"] >= last, 30)
                return []
        finally:
            asking.kill()
    assert largest_runs() == runs, "the large run was merged again"
    seen = status()["archives"][0]
    return [f"30 s later there is no snapshot of position {last}: {seen['snapshot_problem']}"]


def check() -> list[str]:
    with Cluster(projections=2) as c:
        disk = c.scratch / "disk"
        disk.mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=52m", "tmpfs", disk], check=True)
        try:
            return scenario(c)
        finally:
            c.kill(*c.ports)
            subprocess.run(["umount", disk], check=False)


if "OWN_MOUNTS" not in os.environ:
    command = ["unshare", "--mount", sys.executable, *sys.argv]
    os.execvpe("unshare", command, {**os.environ, "OWN_MOUNTS": "1"})
run(check)
