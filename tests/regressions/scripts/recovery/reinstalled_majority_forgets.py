"""Three lost machines that are installed again from their bundles elect a leader, and acknowledged writes vanish silently.

Steps: five log replicas and two projections. log4, log5 and proj2 are stopped for a while, and a write is acknowledged
by the rest. The machines of log1, log2, log3 and proj1 are then lost, keys and all. The three log replicas are installed
again with the manual's `tar` command, and are started together with the three nodes that were stopped.
CONTROL=1 empties the data folder that each bundle brings.
Expected: no leader, as in the control. docs/operations.md: "Three log disks are lost: no leader is elected", so that the
operator knows, takes a backup and restores.
Got: a bundle's folder holds the cluster's first entry, so the disk is not taken for blank. A leader is elected, `status`
names only the missing projection, the write is gone, and its position is used again.
"""

import os
import shutil
import subprocess
import time

import psycopg
from rig import Cluster, daybook, run

CONTROL = os.environ.get("CONTROL") == "1"
LOST, AWAY = ["log1", "log2", "log3"], ["log4", "log5", "proj2"]


def check() -> list[str]:
    with Cluster(logs=5, projections=2) as c:
        db = c.connect("proj1")
        db.execute("CREATE TABLE t (note text)")
        db.execute("INSERT INTO t VALUES ('first')")
        time.sleep(1)
        c.stop(*AWAY)
        db.execute("INSERT INTO t VALUES ('acknowledged')")
        position = db.info.parameter_status("daybook.position")
        as_of = f"SELECT array_agg(note ORDER BY note) FROM t AS OF POSITION {position}"
        (before,) = db.execute(as_of).fetchone()

        c.kill(*LOST, "proj1")
        for name in LOST:
            shutil.rmtree(c.dir / name)
            shutil.rmtree(c.dir / "keys" / name)
            shutil.rmtree(next(c.markers.glob(f"*-{name}-*")))
            subprocess.run(
                ["tar", "-xzf", c.dir / "bundles" / f"{name}.tar.gz", "-C", c.dir], check=True
            )
            if CONTROL:
                shutil.rmtree(c.dir / name)
        c.start(*LOST, *AWAY)
        time.sleep(8)
        print(daybook("status", "--config", c.config).stdout)
        if not any(node.get("leader") for node in c.status().values()):
            return []

        try:
            db = c.connect("proj2")
            for _ in range(5):
                db.execute("INSERT INTO t VALUES ('later')")
            (after,) = db.execute(as_of).fetchone()
        except psycopg.Error as error:
            print(f"refused: {error}")
            return []
        return (
            []
            if after == before
            else [f"a leader was elected; position {position} gave {before}, and now {after}"]
        )


run(check)
