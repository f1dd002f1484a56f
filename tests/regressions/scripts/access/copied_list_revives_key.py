"""A running log replica takes a copied-in cluster.toml that brings back a key which it knows to be revoked, and feeds that key (P75).

A spare folder adds projections while no node answers, and says to copy its cluster.toml to a node. That is done after proj2's removal.
Expected: proj2 gets no later record. CONTROL=1 does not copy the file.
"""

import json
import os
import shutil
import time

from rig import Cluster, daybook, run


class Apart(Cluster):
    def start(self, *names: str, **env: str) -> None:
        operators = self.config
        for name in names:
            if not (self.scratch / name).exists():
                shutil.copytree(self.dir, self.scratch / name)
            self.config = self.scratch / name / "cluster.toml"
            super().start(name, **env)
        self.config = operators


def check() -> list[str]:
    with Apart(3, 2) as c:
        spare = shutil.copytree(c.dir, c.scratch / "spare")
        c.stop(*c.ports)
        for port in (c.ports["proj2"] + 1, c.ports["proj2"] + 2):
            added = daybook("member", "--config", spare, "add", f"127.0.0.1:{port}")
            assert "Copy cluster.toml to at least one" in added.stdout, added
        c.start(*c.logs, "proj1")
        c.leader()
        daybook("member", "--config", c.dir, "remove", "proj2").check_returncode()
        db = c.connect()
        db.execute("CREATE TABLE later (id int)")
        later = int(db.info.parameter_status("daybook.position"))
        if os.environ.get("CONTROL") != "1":
            shutil.copy(spare / "cluster.toml", c.scratch / "log3" / "cluster.toml")
        time.sleep(5)
        c.start("proj2")
        reached = 0
        for key in range(10):
            db.execute("INSERT INTO later VALUES (%s)", [key])
            time.sleep(1)
            seen = daybook("status", "--config", spare, "--json").stdout
            nodes = [it for it in json.loads(seen)["nodes"] if it["name"] == "proj2"]
            reached = max(reached, nodes[0].get("replayed_position") or 0)
        print(daybook("status", "--config", c.dir).stdout)
        wrong = f"proj2's key was revoked before position {later}, and it has received {reached}"
        return [wrong] * (reached >= later)


run(check)
