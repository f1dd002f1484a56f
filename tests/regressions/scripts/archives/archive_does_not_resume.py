"""`archive set` after `archive stop` is refused for lack of an `archive.key` that no command ever wrote.

Promise: docs/archive.md: the first key is derived, "so a copy of any age has it".
Steps: a projection was once removed (or the cluster was restored). `archive set`, `archive stop`, and `archive set` again, in one folder.
Expected: archiving goes on. Got: "Copy that file from where `archive set` was run", which is here.
CONTROL=1 removes no projection.
"""

import os

from rig import Cluster, daybook, run


def check() -> list[str]:
    with Cluster(projections=2) as c:
        archive = c.scratch / "archive"
        if os.environ.get("CONTROL") != "1":
            daybook("member", "remove", "proj2", "--config", c.config).check_returncode()
        daybook("archive", "set", archive, "--config", c.config).check_returncode()
        daybook("archive", "stop", "--config", c.config).check_returncode()
        done = daybook("archive", "set", archive, "--config", c.config)
        return [done.stderr.strip()] if done.returncode else []


run(check)
