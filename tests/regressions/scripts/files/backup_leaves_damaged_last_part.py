"""`backup` exits with 0 for ever beside a damaged last part, if `head` and an earlier part were lost with it.

Steps: back up three parts, remove `head` and the second, empty the third, and back up again.
Expected: `verify` and `restore` work. Got: the second was written across the third's start, and both failed on the third.
CONTROL=1 keeps `head`.
"""

import os

from rig import Cluster, daybook, run


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        folder = c.scratch / "backup"
        backup = ["backup", "--config", c.config, "--to", folder]
        for number in range(3):
            db.execute(f"CREATE TABLE t{number} (id INT)".encode())
            daybook(*backup).check_returncode()
        _, second, third = sorted(folder.glob("part-*"))
        second.unlink()
        third.write_bytes(b"")
        if os.environ.get("CONTROL") != "1":
            (folder / "head").unlink()
        daybook(*backup).check_returncode()
        layout = ["--dir", c.scratch / "new", "--logs", 1, "--projections", 1]
        runs = [
            daybook("verify", "--data", folder, "--keys", c.dir),
            daybook("restore", "--from", folder, "--keys", c.dir, *layout),
        ]
    return [f"backup exited with 0, and then: {it.stderr}" for it in runs if it.returncode]


run(check)
