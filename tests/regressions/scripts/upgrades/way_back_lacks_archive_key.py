"""If a projection was ever removed, `archive set` saves no `archive.key`. So 0.6.0 cannot restore that archive.

Needs DAYBOOK_SIXTH.
Promises: P147 ("with the operator's keys alone"), and docs/operations.md: the new binary "works with the old nodes", and the
old binary "can be put back".
Steps: a cluster of 0.6.0 once removed a projection. The operator installs the new binary, sets an archive, and goes back.
Expected: 0.6.0 restores the archive that its own projections write.
Got: no file has the key, so `restore` and `archive set` of 0.6.0 fail. The new binary still restores it.
CONTROL=1 removes no projection.
"""

import os

import rig
from rig import Cluster, daybook, run

NEW, OLD = rig.DAYBOOK, os.environ["DAYBOOK_SIXTH"]


def check() -> list[str]:
    rig.DAYBOOK = OLD
    with Cluster(projections=2) as c:
        archive = c.scratch / "archive"
        if os.environ.get("CONTROL") != "1":
            daybook("member", "remove", "proj2", "--config", c.config).check_returncode()
        rig.DAYBOOK = NEW
        done = daybook("archive", "set", archive, "--config", c.config)
        rig.DAYBOOK = OLD
        if "upgrade every node first" in done.stderr:
            return [f"a cluster that was never restored is refused: {done.stderr.strip()}"]
        done.check_returncode()
        done = daybook(
            "restore", "--from", archive, "--keys", c.dir, "--dir", c.scratch / "new",
            "--logs", 1, "--projections", 1, "--base-port", c.base_port + 50,
        )  # fmt: skip
        return [done.stderr.strip()] if done.returncode else []


run(check)
