"""A backup that 0.4.0 wrote with no encryption becomes an archive after the upgrade, or is not mended.

Steps: 0.4.0 backs up four parts. One copy loses its last, and another its middle two. Upgrade.
Expected: `archive set` refuses the plain copies, damaged or not. `backup` mends them, warns of the plain parts, and encrypts the next.
CONTROL=1 loses nothing.
"""

import os
import shutil

from rig import Cluster, daybook, run
from stored import Stored

CONTROL = os.environ.get("CONTROL") == "1"


LOSSES = {"whole": slice(0), "last": slice(3, 4), "middle": slice(1, 3)}


def make(c: Cluster) -> None:
    with c.connect() as db:
        for number in range(4):
            db.execute(f"CREATE TABLE t{number} (id INT)".encode())
            daybook("backup", "--config", c.config, "--to", c.scratch / "sound").check_returncode()
        db.execute("INSERT INTO t0 VALUES (1)")


def check() -> list[str]:
    wrong = []
    with Stored("0.4.0", make) as c:
        for name, lost in LOSSES.items():
            folder = shutil.copytree(c.scratch / "sound", c.scratch / name)
            for part in sorted(folder.glob("part-*"))[lost] * (not CONTROL):
                part.unlink()
            if daybook("archive", "set", "--config", c.config, folder).returncode == 0:
                wrong.append(f"the plain backup {name} became an archive")
            added = daybook("backup", "--config", c.config, "--to", folder)
            added.check_returncode()
            if name == "whole" and "before the upgrade" not in added.stderr:
                wrong.append("no word of the plain parts")
            daybook("verify", "--data", folder, "--keys", c.dir).check_returncode()
            if "not checked: the entries" not in daybook("verify", "--data", folder).stdout:
                wrong.append(f"the last part of {name} is not encrypted")
        daybook("archive", "set", "--config", c.config, c.scratch / "new").check_returncode()
    return wrong


run(check)
