"""`renew` exits with 0 and has skipped a node, if its folder is older than a `member add`.

Steps: keep a copy of the operator's folder, as docs/operations.md advises. Add a projection from the first folder.
Run `renew` from the copy.
Expected: every node is renewed, or the command refuses the old list, as `member` does.
Got: exit 0 with no warning, and the added projection keeps its old certificate.
CONTROL=1 renews from the first folder.
"""

import os
import shutil

from rig import Cluster, daybook, run


def check() -> list[str]:
    with Cluster() as c:
        copy = c.scratch / "copy"
        shutil.copytree(c.dir / "keys", copy / "keys")
        shutil.copy(c.config, copy)
        daybook(
            "member", "--config", c.config, "add", f"127.0.0.1:{c.ports['proj1'] + 1}"
        ).check_returncode()
        c.start("proj2")
        c.settle()
        before = c.status()
        folder = c.dir if os.environ.get("CONTROL") == "1" else copy
        if daybook("renew", "--config", folder, "--days", 1000).returncode != 0:
            return []
        skipped = [
            n
            for n, now in c.status().items()
            if now["certificate_expires"] == before[n]["certificate_expires"]
        ]
        return [f"renew exited with 0, and did not renew {skipped}"] * bool(skipped)


run(check)
