"""`backup` of a cluster that is too old for it says only that the log replica is serving.

Expected: it names the cluster versions. DAYBOOK_THIRD names the binary of 0.3.0.
CONTROL=1 backs up a cluster of this release, which succeeds.
"""

import os

import rig
from rig import Cluster, daybook, run

NEW, CONTROL = rig.DAYBOOK, os.environ.get("CONTROL") == "1"


def check() -> list[str]:
    rig.DAYBOOK = NEW if CONTROL else os.environ["DAYBOOK_THIRD"]
    with Cluster() as c:
        rig.DAYBOOK = NEW
        done = daybook("backup", "--config", c.config, "--to", c.scratch / "backup")
    is_right = done.returncode == 0 if CONTROL else "cluster version 3" in done.stderr
    return [] if is_right else [f"backup says: {done.stderr.strip()}"]


run(check)
