"""A replica that has refused a rival list's revoked key takes it again after a restart, and feeds it later records (P75).

As access/rival_lists_never_heal, but log3 is restarted while log1 and log2 are down, as after a power cut.
Expected: proj3, whose removal succeeded, gets no later record. CONTROL=1 does not restart log3.
"""

import os
import shutil
import time

from rig import Cluster, daybook, run, wait_for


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
    with Apart(3, 3) as c:
        spare = shutil.copytree(c.dir, c.scratch / "spare")
        c.stop("log1", "log2", *c.projections)
        assert daybook("member", "--config", c.dir, "remove", "proj2").returncode == 1
        c.stop("log3")
        c.start("log1", "log2", "proj1")
        c.leader()
        daybook("member", "--config", spare, "remove", "proj3").check_returncode()
        c.start("log3")
        wait_for("proj1", lambda: c.status()["proj1"]["state"] == "serving")
        db = c.connect()
        db.execute("CREATE TABLE later (id int)")
        later = int(db.info.parameter_status("daybook.position"))
        for key in range(20):
            db.execute("INSERT INTO later VALUES (%s)", [key])
        wait_for("log3", lambda: (c.status()["log3"].get("commit_position") or 0) >= later + 20)
        db.execute("INSERT INTO later VALUES (0)")
        time.sleep(1)
        print("log3 knows of the rival:", c.status()["log3"].get("has_rival_roster"))
        c.kill("proj1", "log1", "log2")
        if os.environ.get("CONTROL") != "1":
            c.kill("log3")
            c.start("log3")
        c.start("proj3")
        time.sleep(8)
        print(daybook("status", "--config", c.config).stdout)
        reached = c.status().get("proj3", {}).get("replayed_position") or 0
        return [
            f"proj3's key was revoked before position {later}, and it has received {reached}"
        ] * (reached >= later)


run(check)
