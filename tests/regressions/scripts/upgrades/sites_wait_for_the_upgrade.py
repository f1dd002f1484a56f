"""No node gets a site while a build of 0.6.0 may have to read the list of members.

Needs DAYBOOK_SIXTH, a build of 0.6.0. Steps: upgrade all but one log replica, and label a node in each way.
Then change the members without a label, finish the upgrade, and label a node again.
Expected: refusals that change nothing, a list that the old node takes, and then success.
CONTROL=1 tries no label before the end.
"""

import os

import rig
from rig import Cluster, daybook, run, wait_for

NEW = rig.DAYBOOK


def upgrade(c: Cluster, *names: str) -> None:
    for name in names:
        c.stop(name)
        c.start(name)
        c.settle()


def check() -> list[str]:
    rig.DAYBOOK = os.environ["DAYBOOK_SIXTH"]
    with Cluster(logs=3, projections=2) as c:
        rig.DAYBOOK, wrong = NEW, []
        upgrade(c, "log1", "log2", "proj1", "proj2")
        member, before = ("member", "--config", c.config), c.config.read_text()
        spare = f"127.0.0.1:{c.base_port + 9}@east"
        changes = [("site", "log1", "east"), ("add", spare), ("replace", "proj2", spare)]
        for change in changes if os.environ.get("CONTROL") != "1" else ():
            said = daybook(*member, *change).stderr
            if "need cluster version 8" not in said or c.config.read_text() != before:
                wrong.append(f"{change} was not refused: {said}")

        daybook(*member, "remove", "proj2").check_returncode()
        if (generation := c.status()["log3"]["generation"]) != 2:
            wrong.append(f"the old node has the list of generation {generation}")
        upgrade(c, "log3")
        wait_for("a label", lambda: daybook(*member, "site", "log3", "west").returncode == 0)
        if (seen := c.status()["log3"])["site"] != "west" or seen["generation"] != 3:
            wrong.append(f"log3 did not get its site: {seen}")
        return wrong


run(check)
