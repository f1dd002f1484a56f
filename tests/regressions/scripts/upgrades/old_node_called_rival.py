"""With one node still on the old release, `status` says that two copies of the operator's folder made different lists (P97).

Needs DAYBOOK_THIRD. The cluster is made by it, no `member` command is ever run, and the upgrade misses proj2.
CONTROL=1 upgrades that too.
"""

import os
import time

import rig
from rig import Cluster, daybook, run


def check() -> list[str]:
    new, rig.DAYBOOK = rig.DAYBOOK, os.environ["DAYBOOK_THIRD"]
    with Cluster(3, 2) as c:
        upgraded = [it for it in c.ports if it != "proj2" or os.environ.get("CONTROL") == "1"]
        c.stop(*upgraded)
        rig.DAYBOOK = new
        c.start(*upgraded)
        c.leader()
        time.sleep(3)
        said = daybook("status", "--config", c.config).stdout
        print(said)
        return [line for line in said.splitlines() if "different lists of members" in line]


run(check)
