"""`archive snapshot` never ends, and says nothing, if the archive has no room for the log's next part.

Needs root, for a tmpfs in a mount namespace of its own.
Promise: docs/snapshots.md: it "fails after a minute with no progress". P148.
Steps: eight projections. An archive has 13 MiB in small parts, and a snapshot. Someone else's file fills its disk for three seconds, and
then leaves 6 MiB free. The uploaders must now join the small parts, which do not fit. The operator runs `archive snapshot`.
Expected: it fails after a minute, and names the full disk, as on 0.5.0.
Got: it still waits after 130 s.
CONTROL=1 deletes that file.
Takes minutes.
"""

import json
import os
import subprocess
import sys
import time

from rig import Cluster, daybook, run

CONTROL = os.environ.get("CONTROL") == "1"
SECONDS = int(os.environ.get("WAIT", "130"))


def scenario(c: Cluster) -> list[str]:
    db, disk = c.connect(), c.scratch / "disk"
    snapshot = ["archive", "snapshot", "--config", c.config]

    def write(rows: int, size: int) -> None:
        for _ in range(rows):
            db.execute("INSERT INTO scans VALUES (%b)", [os.urandom(size)])
            time.sleep(0.1)

    db.execute("CREATE TABLE scans (image BYTEA)")
    daybook("archive", "set", "--config", c.config, disk / "archive").check_returncode()
    write(30, 10)
    write(48, 1 << 18)
    # Each snapshot adds a run. The large one must be merged now, so that the next snapshot is small.
    for _ in range(4):
        write(1, 1 << 18)
        daybook(*snapshot).check_returncode()
    time.sleep(40)  # Older snapshots are deleted.
    daybook(*snapshot).check_returncode()
    free = os.statvfs(disk).f_bavail * os.statvfs(disk).f_bsize
    (disk / "other").write_bytes(bytes(free))
    write(30, 10)
    os.truncate(disk / "other", 0 if CONTROL else free - (6 << 20))
    try:
        done = daybook(*snapshot, timeout=SECONDS)
        print(done.returncode, done.stdout, done.stderr)
        return []
    except subprocess.TimeoutExpired as error:
        seen = json.loads(daybook("archive", "status", "--json", "--config", c.config).stdout)
        print(seen["archives"], error.stdout, error.stderr)
        return [
            f"it still waits after {SECONDS} s, and the archive is {seen['archives'][0]['lag_ms'] // 1000} s behind"
        ]


def check() -> list[str]:
    with Cluster(projections=8) as c:
        disk = c.scratch / "disk"
        disk.mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=120m", "tmpfs", disk], check=True)
        try:
            return scenario(c)
        finally:
            c.kill(*c.ports)
            subprocess.run(["umount", disk], check=False)


if "OWN_MOUNTS" not in os.environ:
    command = ["unshare", "--mount", sys.executable, *sys.argv]
    os.execvpe("unshare", command, {**os.environ, "OWN_MOUNTS": "1"})
run(check)
