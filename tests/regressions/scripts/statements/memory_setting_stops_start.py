"""A projection that is given more than 4.5 GiB for its store does not start.

Steps: set `store_memory_mib = 8192`, which the check of `cluster.toml` accepts (64 to 4,194,304), and restart a
projection. With CONTROL=1 the value is 4096.
Expected: it serves (docs/operations.md gives no upper limit), or the refusal names the setting.
Got: it exits at every start with "tails, blocks, files and chunks take from 1 byte to 1 GiB".
"""

import os
import re

from rig import Cluster, run, wait_for

MIB = 4096 if os.environ.get("CONTROL") else 8192


def check() -> list[str]:
    with Cluster() as c:
        c.stop("proj1")
        c.config.write_text(
            re.sub(r"store_memory_mib = \d+", f"store_memory_mib = {MIB}", c.config.read_text())
        )
        c.start("proj1")
        wait_for(
            "proj1",
            lambda: not c.alive("proj1") or c.output("proj1").read_text().count(" serving") > 1,
            20,
        )
        last = c.output("proj1").read_text().splitlines()[-1]
        if c.alive("proj1") or "store_memory_mib" in last:
            return []
        return [f"with store_memory_mib = {MIB}, proj1 exits: {last}"]


run(check)
