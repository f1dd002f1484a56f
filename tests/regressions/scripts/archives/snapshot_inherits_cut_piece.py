"""`archive snapshot` exits with 0 for snapshots that no restore can use, and taking more does not help.

Promises: P158 (it "exits with 0 only once every archive has a snapshot that covers all earlier writes"), and
docs/snapshots.md: "A snapshot that differs or lacks a file is rejected, and the next is a whole copy".
Steps: a piece of a snapshot is cut to no bytes. `verify` names it. So the operator takes a new snapshot, and restores.
Expected: the new one is whole, or the command fails.
Got: it lists the empty piece again. `restore --leave-log` finds no usable snapshot, and `status` has no advice.
CONTROL=1 deletes the piece instead.
"""

import os

from rig import Cluster, daybook, run

CONTROL = os.environ.get("CONTROL") == "1"


def check() -> list[str]:
    with Cluster(projections=2) as c:
        db, archive = c.connect(), c.scratch / "archive"
        db.execute("CREATE TABLE scans (image BYTEA)")
        for _ in range(24):
            db.execute("INSERT INTO scans VALUES (%b)", [os.urandom(1 << 18)])
        daybook("archive", "set", "--config", c.config, archive).check_returncode()
        daybook("archive", "snapshot", "--config", c.config).check_returncode()
        piece = max(archive.glob("store/*"), key=lambda it: it.stat().st_size)
        if CONTROL:
            piece.unlink()
        else:
            os.truncate(piece, 0)
        print(daybook("verify", "--data", archive, "--keys", c.dir).stderr)
        taken = daybook("archive", "snapshot", "--config", c.config)
        if taken.returncode:
            return []
        print(daybook("archive", "status", "--config", c.config).stdout)
        done = daybook(
            "restore", "--from", archive, "--keys", c.dir, "--dir", c.scratch / "new", "--leave-log",
            "--logs", 1, "--projections", 1, "--base-port", c.base_port + 50,
        )  # fmt: skip
        if "started from the snapshot" in done.stdout:
            return []
        return [f"{taken.stdout.strip()} But: {done.stderr.splitlines()[0]}"]


run(check)
