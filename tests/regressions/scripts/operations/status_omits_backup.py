"""With most log disks lost, `status` advises `restore`, and not the `backup` that the manual wants "at once".

CONTROL=1 leaves the trigger out.
"""

import os
import shutil
import time

from rig import Cluster, daybook, run

CONTROL = os.environ.get("CONTROL") == "1"


def advice(c: Cluster) -> list[str]:
    lost = ["log1"] if CONTROL else ["log1", "log2"]
    c.stop(*lost)
    for name in lost:
        shutil.rmtree(c.dir / name)
    c.start(*lost)
    time.sleep(4)
    said = daybook("status", "--config", c.config).stdout
    return ["status advises restore, and no backup first"] * (
        "daybook restore" in said and "backup" not in said
    )


def check() -> list[str]:
    with Cluster(logs=3) as c:
        return advice(c)


run(check)
