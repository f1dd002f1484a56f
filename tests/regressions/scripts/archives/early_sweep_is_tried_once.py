"""If a full archive's early sweep fails to delete once, it is never tried again, and the archive stays full.

Needs root or user namespaces, for a tmpfs in a mount namespace of its own.

Promise (P147, P160, snapshots.md): "a full archive gets that room back for the log".
Steps: as retired_snapshot_keeps_archive_full.py, but deletions fail for 45 s, as in a short S3 outage. Then wait 100 s.
Expected: the first snapshot is deleted once that is possible. Got: it stays, and archiving has stopped.
CONTROL=1 leaves out the outage.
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
    last, folder = write(6, 0.2), archive / "snapshots"
    if not CONTROL:
        subprocess.run(["mount", "--bind", "-o", "ro", folder, folder], check=True)
        time.sleep(45)
        subprocess.run(["umount", "-l", folder], check=True)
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
