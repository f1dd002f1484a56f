"""W212 again: `archive snapshot` still inherits a piece that has lost only its last block.

Promises: P158, and docs/snapshots.md: "A snapshot that differs or lacks a file is rejected, and the next is a whole copy".
Steps: a piece loses its last 4,096 bytes. `verify` names it. So the operator takes a new snapshot, and restores.
Expected: the new one is whole, or the command fails. Got: exit 0, and `restore --leave-log` finds no usable snapshot.
CONTROL=1 cuts the piece to no bytes.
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
        os.truncate(piece, 0 if CONTROL else piece.stat().st_size - 4096)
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
