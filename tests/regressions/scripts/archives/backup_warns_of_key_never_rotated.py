"""`backup` warns of a retired key in a cluster that never had an archive or a rotation.

Promise: archive.md gives this warning to a machine that cannot use the key of `rotate-key`.
Steps: a projection is removed. Later no projection is up, and the operator makes a backup.
Expected: no word of keys, as on the build before. Got: "a retired key may open what was added".
CONTROL=1 removes no member.
"""

import os

from rig import Cluster, daybook, run


def check() -> list[str]:
    with Cluster(logs=3, projections=2) as c:
        c.connect().execute("CREATE TABLE t (n INT)")
        c.stop("proj2")
        if os.environ.get("CONTROL") != "1":
            daybook("member", "remove", "proj2", "--config", c.config).check_returncode()
        c.stop("proj1")
        done = daybook("backup", "--config", c.config, "--to", c.scratch / "backup")
        return [done.stderr.strip()] * ("retired" in done.stderr or "added" not in done.stdout)


run(check)
