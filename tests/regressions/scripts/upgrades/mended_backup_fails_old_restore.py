"""Before the cluster's version rises, `backup` mends a backup into one that 0.4.0 cannot restore, and says that it can.

Steps: 0.4.0 backs up four parts. One copy loses its last, and another its middle two. This release backs up to each.
Expected: a refusal, or a backup that 0.4.0 verifies. After the upgrade, `archive set` refuses the plain copies, damaged or not, and `backup` mends them.
CONTROL=1 loses nothing. DAYBOOK_FOURTH names the binary of 0.4.0.
"""

import os
import shutil

import rig
from rig import Cluster, daybook, run, wait_for

NEW, OLD = rig.DAYBOOK, os.environ["DAYBOOK_FOURTH"]


def check() -> list[str]:
    rig.DAYBOOK, wrong = OLD, []
    with Cluster() as c:
        backup = ["backup", "--config", c.config, "--to"]
        losses = {c.scratch / "last": slice(3, 4), c.scratch / "middle": slice(1, 3)}
        with c.connect() as db:
            for number in range(4):
                db.execute(f"CREATE TABLE t{number} (id INT)".encode())
                daybook(*backup, c.scratch / "sound").check_returncode()
            db.execute("INSERT INTO t0 VALUES (1)")
        for folder, lost in losses.items():
            shutil.copytree(c.scratch / "sound", folder)
            for part in sorted(folder.glob("part-*"))[lost] * (os.environ.get("CONTROL") != "1"):
                part.unlink()
            rig.DAYBOOK = NEW
            added = daybook(*backup, folder)
            assert added.returncode == 0 or "upgrade every node" in added.stderr, added.stderr
            rig.DAYBOOK = OLD
            verify = daybook("verify", "--data", folder)
            if added.returncode == 0 and verify.returncode:
                wrong.append(f"backup exited with 0, and 0.4.0 says: {verify.stderr}")

        rig.DAYBOOK = NEW
        c.stop(*c.ports)
        c.start(*c.ports)
        c.settle()
        wait_for(
            "the version to rise",
            lambda: "before the upgrade" in daybook(*backup, c.scratch / "sound").stderr,
        )
        for folder in losses:
            if daybook("archive", "set", "--config", c.config, folder).returncode == 0:
                wrong.append(f"the plain backup {folder.name} became an archive")
            daybook(*backup, folder).check_returncode()
            daybook("verify", "--data", folder, "--keys", c.dir).check_returncode()
    return wrong


run(check)
