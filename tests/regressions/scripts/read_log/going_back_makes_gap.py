"""A projection that is killed and goes back to 0.6.0 leaves a false gap, "its machine lost power" (P130, P141).

Needs DAYBOOK_SIXTH, the binary of 0.6.0. Steps: a cluster of that release has a `batched` role. One projection is upgraded,
answers a read, is killed, and starts again on 0.6.0. Its machine, folder and marker folder are as they were.
Expected: no gap, since `batched` records outlive a killed process. Got: a gap, which `readers()` shows for every record.
CONTROL=1 starts it again on the new build.
"""

import os
import time

import rig
from rig import Cluster, run

NEW, OLD = rig.DAYBOOK, os.environ["DAYBOOK_SIXTH"]


def check() -> list[str]:
    rig.DAYBOOK = OLD
    with Cluster() as c:
        c.officer("batched").execute("CREATE TABLE rx (id int PRIMARY KEY)")
        c.stop("proj1")
        rig.DAYBOOK = NEW
        c.start("proj1")
        c.settle()
        c.connect().execute("SELECT 1")
        time.sleep(2)
        c.kill("proj1")
        rig.DAYBOOK = NEW if os.environ.get("CONTROL") == "1" else OLD
        c.start("proj1")
        c.settle()
        time.sleep(1)
        gaps = "SELECT DISTINCT statement FROM daybook.readers('rx', '1') WHERE certainty = 'gap'"
        return [f"expected no gap, got: {why}" for (why,) in c.connect().execute(gaps)]


run(check)
