"""An interrupted restore cannot be run again if `keys` is a link to another disk.

Promise: P124. The fix of R91.
Steps: `new/keys` is a link to an empty folder, as on an encrypted volume. A restore fails midway, because
a part is away for a moment. The part comes back, and the same command is run again.
Expected: a cluster with its keys there, as a first restore gives. Got: "keys already exists", at every try.
CONTROL=1 leaves out the restore that fails.
"""

import os

from rig import Cluster, daybook, run


def check() -> list[str]:
    with Cluster() as c:
        backup, disk, new = (c.scratch / it for it in ("backup", "disk", "new"))
        for n in range(3):
            c.connect().execute(f"CREATE TABLE t{n} (id INT)")
            daybook("backup", "--config", c.config, "--to", backup).check_returncode()
        disk.mkdir(mode=0o700)
        new.mkdir()
        (new / "keys").symlink_to(disk)
        command = ["restore", "--from", backup, "--keys", c.dir, "--dir", new]
        command += ["--logs", 1, "--projections", 1, "--base-port", c.base_port + 10]
        if os.environ.get("CONTROL") != "1":
            middle = sorted(backup.glob("part-*"))[1]
            away = middle.rename(c.scratch / "away")
            assert daybook(*command).returncode
            away.rename(middle)
        if daybook(*command).returncode:
            return [f"run again: {daybook(*command).stderr.strip()}"]
        return ["the keys are not on their disk"] * (not (new / "keys").is_symlink())


run(check)
