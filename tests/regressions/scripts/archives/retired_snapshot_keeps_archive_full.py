"""A snapshot that only just fits stops the archiving of the log for good, beside a retired one that is never deleted.

Needs root or user namespaces, for a tmpfs in a mount namespace of its own.

Promise (P147, P160; the changelog, "a snapshot that does not fit no longer stop[s] archiving"): the last two snapshots
are kept, an older one stays for about 30 s, and the archive stays about a second behind.

Steps: an archive's disk has 81 MiB. It holds 20 MiB of log, and two snapshots of 19 MiB. A third is taken, which is a
whole copy, since the projections' disks were replaced. It fits, and retires the first. 6 MiB more are written while that
one waits out its 30 s. Wait 100 s.

Expected: the first snapshot is deleted, and the archive takes those entries, for which it then has three times the room.
Got: it stays for ever. Its deletion waits for an entry to be archived, which needs its room.

CONTROL=1 writes the 6 MiB after the first snapshot has gone.
"""

import json
import os
import shutil
import subprocess
import sys
import time

from rig import Cluster, daybook, run, wait_for

CONTROL = os.environ.get("CONTROL") == "1"
WATCH_SECONDS = int(os.environ.get("WATCH_SECONDS", "100"))


def scenario(c: Cluster) -> list[str]:
    archive = c.scratch / "archive"

    def status() -> dict:
        return json.loads(daybook("archive", "status", "--json", "--config", c.config).stdout)

    def snapshots() -> int:
        return len(list(archive.glob("snapshots/*")))

    def write(mib: int, gap: float = 0) -> int:
        with c.connect() as admin:
            for _ in range(mib * 4):
                admin.execute("INSERT INTO scans VALUES (%b)", (os.urandom(1 << 18),))
                time.sleep(gap)
            return int(admin.info.parameter_status("daybook.position"))

    c.connect().execute("CREATE TABLE scans (image BYTEA)")
    write(18)
    daybook("archive", "set", "--config", c.config, archive).check_returncode()
    for number in range(3):
        for name in c.projections if number else []:
            c.stop(name)
            shutil.rmtree(c.dir / name)
            c.start(name)
            c.settle()
        if number:
            write(1)
        daybook("archive", "snapshot", "--config", c.config).check_returncode()
    print(f"{snapshots()} snapshots, and {shutil.disk_usage(archive).free >> 20} MiB free")
    if CONTROL:
        wait_for("the first snapshot to go", lambda: snapshots() == 2, 90)
    last = write(6, 0.2)
    try:
        wait_for("the archive", lambda: status()["archived_position"] >= last, WATCH_SECONDS)
    except TimeoutError:
        return [
            f"after {WATCH_SECONDS} s the archive ends at {status()['archived_position']} of {last}, "
            f"beside {snapshots()} snapshots"
        ]
    return []


def check() -> list[str]:
    with Cluster(projections=2) as c:
        archive = c.scratch / "archive"
        archive.mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=81m", "tmpfs", archive], check=True)
        try:
            return scenario(c)
        finally:
            c.kill(*c.ports)
            subprocess.run(["umount", archive], check=False)


if "OWN_MOUNTS" not in os.environ:
    command = [
        "unshare",
        "--mount",
        *["--map-root-user"] * (os.geteuid() != 0),
        sys.executable,
        *sys.argv,
    ]
    os.execvpe("unshare", command, {**os.environ, "OWN_MOUNTS": "1"})
run(check)
