"""After two copies of the operator's folder have each revoked a key, no `member` command works, whichever list is copied (P75).

Each node has its own folder, as on separate machines. In an outage, `member remove proj2` reaches only log3, and fails.
Later, while log3 is down, `member remove proj3` succeeds from the spare copy of the operator's folder. log3 comes back.
Expected: proj3 gets no later record, and by following the errors' advice, one list comes into force. CONTROL=1 uses the one folder for both.
"""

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
    with Apart(3, 3) as c:
        spare = (
            c.dir
            if os.environ.get("CONTROL") == "1"
            else shutil.copytree(c.dir, c.scratch / "spare")
        )
        c.stop("log1", "log2", *c.projections)
        assert daybook("member", "--config", c.dir, "remove", "proj2").returncode == 1
        c.stop("log3")
        c.start("log1", "log2", "proj1")
        c.leader()
        daybook("member", "--config", spare, "remove", "proj3").check_returncode()
        c.start("log3")
        time.sleep(3)
        print(daybook("status", "--config", spare).stdout)
        db = c.connect()
        db.execute("CREATE TABLE later (id int)")
        later = int(db.info.parameter_status("daybook.position"))
        c.start("proj3")
        time.sleep(6)
        reached = c.status().get("proj3", {}).get("replayed_position") or 0
        fed = [
            f"proj3's key was revoked before position {later}, and it has received {reached}"
        ] * (reached >= later)
        errors = []
        for source, name in [("log1", "proj2"), ("log3", "proj3")] * 2:
            shutil.copy(c.scratch / source / "cluster.toml", spare)
            done = daybook("member", "--config", spare, "remove", name)
            if done.returncode == 0:
                return fed
            errors.append(f"with {source}'s list: {done.stderr.strip()}")
        return fed + errors[:2]


run(check)
