"""`member add` or `member join`, while the log replicas are away, revokes the key of a log replica that all of them list (P75).

Each node has its own folder. In an outage, `member replace log3 --disk-is-lost` from the first folder reaches no node. It is made
again from the spare folder, and that log3 serves. Later the log replicas are down, and `member add` is run from the first folder.
Expected: it is refused, or "the list that more log replicas hold prevails" (3 of 3). CONTROL=1 leaves log1 running. COMMAND=join uses that.
"""

import os
import shutil

from rig import Cluster, daybook, run


class Apart(Cluster):
    source = None

    def start(self, *names: str, **env: str) -> None:
        operators = self.config
        for name in names:
            if not (self.scratch / name).exists():
                shutil.copytree(self.source or self.dir, self.scratch / name)
            self.config = self.scratch / name / "cluster.toml"
            super().start(name, **env)
        self.config = operators


def member(folder, *words):
    done = daybook("member", "--config", folder, *words)
    print("member", *words, "->", done.returncode, done.stdout, done.stderr)
    return done


def check() -> list[str]:
    with Apart(3, 1) as c:
        spare = shutil.copytree(c.dir, c.scratch / "spare")
        replace = ["replace", "log3", f"127.0.0.1:{c.ports['log3']}"]
        c.connect().execute("CREATE TABLE t (id int)")
        c.stop(*c.ports)
        shutil.rmtree(c.scratch / "log3")
        member(c.dir, *replace, "--disk-is-lost")
        c.start("log1", "log2", "proj1")
        c.leader()
        member(spare, *replace, "--disk-is-lost").check_returncode()
        shutil.rmtree(spare / "log3")
        c.source, c.config = spare, spare / "cluster.toml"
        c.start("log3")
        c.settle()
        c.connect().execute("INSERT INTO t VALUES (1)")

        away = c.logs[1:] if os.environ.get("CONTROL") == "1" else c.logs
        c.stop(*away)
        add = ["add", f"127.0.0.1:{c.ports['proj1'] + 7}"]
        member(c.dir, *(["join"] if os.environ.get("COMMAND") == "join" else add))
        c.start(*away)
        if daybook("status", "--config", c.config, "--wait", 20).returncode == 0:
            return []
        said = daybook("status", "--config", c.config).stdout
        print(said)
        assert "this key of log3 has been revoked" in said or not c.alive("log3")
        return ["the key of log3, which 3 of 3 log replicas listed, is now revoked"]


run(check)
