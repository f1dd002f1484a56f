"""During an upgrade, the new `archive set` refuses a cluster that 0.5.0 restored. Needs DAYBOOK_FIFTH.

Promise: docs/operations.md: the new binary "works with the old nodes".
Steps: 0.5.0 backs a cluster up that never had an archive, restores it, and runs it. The new command sets an archive.
Expected: it is set. Got: "upgrade every node first". CONTROL=1 uses the old command.
"""

import os
import shutil

import rig
from rig import Cluster, daybook, run

NEW, OLD = rig.DAYBOOK, os.environ["DAYBOOK_FIFTH"]


def check() -> list[str]:
    rig.DAYBOOK = OLD
    with Cluster() as c:
        backup, safe = c.scratch / "backup", c.scratch / "safe"
        daybook("backup", "--config", c.config, "--to", backup).check_returncode()
        c.kill(*c.ports)
        shutil.move(c.dir, safe)
        words = ["--from", backup, "--keys", safe, "--dir", c.dir]
        words += ["--log", f"127.0.0.1:{c.ports['log1']}"]
        words += ["--projection", f"127.0.0.1:{c.ports['proj1']}"]
        daybook("restore", *words).check_returncode()
        c.start(*c.ports)
        c.settle()
        rig.DAYBOOK = OLD if os.environ.get("CONTROL") == "1" else NEW
        done = daybook("archive", "set", c.scratch / "archive", "--config", c.config)
        return [done.stderr.strip()] if done.returncode else []


run(check)
