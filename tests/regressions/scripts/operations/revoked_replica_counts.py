"""`status --wait` and the guard of `member replace` count a log replica whose key is revoked, so the log loses its majority.

Steps, from docs/operations.md: replace log3 at its present address. Its process is down just then, so it is not told, and
its supervisor starts it again from the old files. Its peers refuse it for good. "Wait for `status --wait` before
touching another." Then move log2 to a new machine.
Expected: `status --wait` fails, or `member replace log2` is refused, since only log1 is left beside it.
Got: both exit with 0. log2 leaves, and no write succeeds any more.

CONTROL=1 installs log3's new bundle at once, so that its old process never comes back.
"""

import os
import shutil
import time

import psycopg
from rig import Cluster, daybook, run

CONTROL = os.environ.get("CONTROL") == "1"


def check() -> list[str]:
    with Cluster(3, 1) as c:
        operator = c.config
        with c.connect() as db:
            db.execute("CREATE TABLE t (id INT)")

        # log3's machine has its own copy of the files.
        c.kill("log3")
        machine = c.scratch / "machine3"
        shutil.copytree(c.dir / "keys", machine / "keys")
        shutil.copy(operator, machine)
        shutil.move(c.dir / "log3", machine / "log3")

        address = f"127.0.0.1:{c.ports['log3']}"
        daybook("member", "--config", operator, "replace", "log3", address).check_returncode()
        c.config = operator if CONTROL else machine / "cluster.toml"
        c.start("log3")
        c.config = operator
        time.sleep(3)

        if daybook("status", "--config", operator, "--wait", 20).returncode != 0:
            if CONTROL:
                raise RuntimeError("the new log3 did not join")
            return []
        address = f"127.0.0.1:{c.ports['log2'] + 20}"
        if daybook("member", "--config", operator, "replace", "log2", address).returncode != 0:
            return []
        c.processes["log2"].wait(30)
        shutil.move(c.dir / "log2", c.scratch / "old-log2")
        c.start("log2")

        deadline, error = time.monotonic() + 20, None
        while time.monotonic() < deadline:
            try:
                with c.connect() as db:
                    db.execute("INSERT INTO t VALUES (1)")
                return []
            except psycopg.Error as failure:
                error = failure.sqlstate or str(failure).splitlines()[0].split("FATAL:")[-1].strip()
                time.sleep(0.5)
        return [
            f"`status --wait` and `member replace log2` exited with 0; then no write for 20 s: {error}"
        ]


run(check)
