"""Once a copy of a one-replica cluster has been run, the untouched original refuses to start until the machine reboots.

Steps: stop the cluster, and copy its folder. Run the copy, as for a trial of a migration, and stop it. Start the original.
Expected: it starts, as in 0.3.0. None of its files has changed, and it has every write that it acknowledged.
Got: "the log had reached position N, but this folder does not have that entry ... put the newer files back, or restore
from a backup". Both folders share one marker. CONTROL=1 does not run the copy.
"""

import os
import shutil

from rig import Cluster, run, wait_for

CONTROL = os.environ.get("CONTROL") == "1"


def check() -> list[str]:
    with Cluster() as c:
        c.connect().execute("CREATE TABLE t (n int)")
        c.stop("proj1", "log1")
        original, copy = c.config, shutil.copytree(c.dir, c.scratch / "copy") / "cluster.toml"
        if not CONTROL:
            c.config = copy
            c.start("log1", "proj1")
            c.settle()
            c.connect().execute("INSERT INTO t VALUES (1)")
            c.stop("proj1", "log1")
        c.config = original
        c.start("log1", "proj1")
        wait_for(
            "its start", lambda: not c.alive("log1") or c.status()["proj1"]["state"] == "serving"
        )
        errors = [
            line for line in c.output("log1").read_text().splitlines() if line.startswith("error")
        ]
        return [] if c.alive("log1") else [f"the original exits with {errors}"]


run(check)
