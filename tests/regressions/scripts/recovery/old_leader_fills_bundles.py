"""A deposed leader that was paused takes over a majority of reinstalled disks, and acknowledged writes vanish silently.

Steps: three log replicas. log1 leads and is paused. log2 and log3 elect a leader and acknowledge a write. Both machines
are lost, and are installed again from their bundles (EMPTY=1: with empty folders, as the manual says). log1 resumes.
Expected: no leader (P76; crates/log/README.md: "A majority of disks is empty, or installed again from bundles").
Got: log1 goes on in its old term and fills both disks. The write is gone, and its position is used again.
CONTROL=1 pauses a follower instead.
"""

import os
import shutil
import subprocess
import time

import psycopg
from rig import Cluster, daybook, run, wait_for

CONTROL, EMPTY = os.environ.get("CONTROL") == "1", os.environ.get("EMPTY") == "1"
LOST = ["log2", "log3"]


def check() -> list[str]:
    with Cluster(logs=3, projections=2) as c:
        daybook("lead", "--config", c.config, "log2" if CONTROL else "log1").check_returncode()
        db = c.connect("proj1")
        db.execute("CREATE TABLE t (note text)")
        db.execute("INSERT INTO t VALUES ('first')")
        time.sleep(1)
        c.stop("proj2")
        c.pause("log1")
        # So that no news of the next term waits in its sockets, as when its whole machine is frozen.
        c.kill(*LOST)
        c.start(*LOST)
        time.sleep(2)
        db.execute("INSERT INTO t VALUES ('acknowledged')")
        position = db.info.parameter_status("daybook.position")
        as_of = f"SELECT array_agg(note ORDER BY note) FROM t AS OF POSITION {position}".encode()
        before = db.execute(as_of).fetchone()

        c.kill(*LOST, "proj1")
        for name in LOST:
            shutil.rmtree(c.dir / name)
            shutil.rmtree(next(c.markers.glob(f"*-{name}-*")))
            if not EMPTY:
                subprocess.run(
                    ["tar", "-xzf", c.dir / "bundles" / f"{name}.tar.gz", "-C", c.dir], check=True
                )
        c.start(*LOST, "proj2")
        time.sleep(1)
        c.resume("log1")
        try:
            wait_for("proj2", lambda: c.status()["proj2"]["state"] == "serving", 8)
            db = c.connect("proj2")
            for _ in range(20):
                db.execute("INSERT INTO t VALUES ('later')")
            after = db.execute(as_of).fetchone()
        except (TimeoutError, psycopg.Error):
            return []
        finally:
            print(
                daybook("status", "--config", c.config).stdout, c.output("log1").read_text()[-1200:]
            )
        return (
            []
            if after == before
            else [f"writes go on; position {position} gave {before}, and now {after}"]
        )


run(check)
