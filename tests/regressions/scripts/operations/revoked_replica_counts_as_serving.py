"""A log replica whose key is revoked still counts as serving, so `member replace` takes the last quorum away.

Steps: three log replicas, each run from its own unpacked bundle. log1's process dies. The operator gives it new keys
with `member replace` at its present address. Before the new bundle is unpacked, the process is started again, as systemd
would. The operator then waits for `status --wait`, as docs/operations.md says, and changes log2's keys.
CONTROL=1 leaves log1 down.
Expected: `status --wait` fails, and `member replace log2` refuses, as in the control: "`replace` refuses unless the other
log replicas are a serving majority".
Got: both exit with 0, although every peer refuses log1. log2 stops, and writes fail.
"""

import os
import subprocess
import time

import psycopg
from rig import Cluster, daybook, run

CONTROL = os.environ.get("CONTROL") == "1"


class Separate(Cluster):
    def start(self, *names: str, **env: str) -> None:
        operators = self.config
        for name in names:
            home = self.scratch / name
            if not home.exists():
                home.mkdir()
                subprocess.run(
                    ["tar", "-xzf", self.dir / "bundles" / f"{name}.tar.gz", "-C", home], check=True
                )
            self.config = home / "cluster.toml"
            super().start(name, **env)
        self.config = operators


def check() -> list[str]:
    with Separate(logs=3) as c:

        def replace(name: str) -> subprocess.CompletedProcess[str]:
            return daybook(
                "member", "--config", c.config, "replace", name, f"127.0.0.1:{c.ports[name]}"
            )

        db = c.connect()
        db.execute("CREATE TABLE t (id int)")
        c.kill("log1")
        replace("log1").check_returncode()
        if not CONTROL:
            c.start("log1")
        time.sleep(3)
        db.execute("INSERT INTO t VALUES (1)")

        wrong = []
        if daybook("status", "--config", c.config, "--wait", 3).returncode == 0:
            wrong.append("`status --wait` exits with 0, although log1's key is revoked")
        if replace("log2").returncode == 0:
            try:
                db.execute("INSERT INTO t VALUES (2)")
            except psycopg.Error as error:
                wrong.append(
                    f"`member replace log2` exits with 0, and the next write gets {error.sqlstate}"
                )
        return wrong


run(check)
