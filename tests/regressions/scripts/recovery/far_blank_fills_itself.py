"""A deposed leader still takes over a majority of lost disks, if one of them was far behind when it was paused.

Steps: log3 is down while 30 MB are written. The leader log1 is paused. log2 and log3 restart, elect a leader and acknowledge
a write. Both are lost, and start with empty folders (BUNDLE=1: from their bundles). log1 resumes.
Expected: no leader (P76; crates/log/README.md, "A leader fills a blank disk only once a majority of others has answered").
Got: log1 ignores log3's answers but still tells it to fetch. Then it is not blank, and the position is used again.
CONTROL=1 keeps log3 up during the 30 MB.
"""

import os
import shutil
import subprocess
import time

import psycopg
from rig import Cluster, daybook, run, wait_for

CONTROL, BUNDLE = os.environ.get("CONTROL") == "1", os.environ.get("BUNDLE") == "1"
LOST = ["log2", "log3"]


def check() -> list[str]:
    with Cluster(logs=3, projections=2) as c:
        db = c.connect("proj1")
        db.execute("CREATE TABLE t (note text); CREATE TABLE scans (v text)")
        db.execute("INSERT INTO t VALUES ('first')")
        daybook("lead", "--config", c.config, "log1").check_returncode()
        if not CONTROL:
            c.kill("log3")
        for _ in range(40):
            db.execute("INSERT INTO scans VALUES (%s)", (os.urandom(400_000).hex(),))
        c.stop("proj2")
        assert c.leader() == "log1", "the leader moved"
        c.pause("log1")
        # So that no news of the next term waits in its sockets, as when its whole machine is frozen.
        c.kill(*LOST)
        c.start(*LOST)
        wait_for("a leader", lambda: any(c.status()[name].get("leader") for name in LOST))
        db.execute("INSERT INTO t VALUES ('acknowledged')")
        position = db.info.parameter_status("daybook.position")
        as_of = f"SELECT array_agg(note ORDER BY note) FROM t AS OF POSITION {position}".encode()
        before = db.execute(as_of).fetchone()

        c.kill(*LOST, "proj1")
        for name in LOST:
            shutil.rmtree(c.dir / name)
            shutil.rmtree(next(c.markers.glob(f"*-{name}-*")))
            if BUNDLE:
                subprocess.run(
                    ["tar", "-xzf", c.dir / "bundles" / f"{name}.tar.gz", "-C", c.dir], check=True
                )
        c.start(*LOST, "proj2")
        time.sleep(2)
        c.resume("log1")
        try:
            wait_for("proj2", lambda: c.status()["proj2"]["state"] == "serving", 15)
            db = c.connect("proj2")
            for _ in range(30):
                db.execute("INSERT INTO t VALUES ('later')")
            after = db.execute(as_of).fetchone()
        except (TimeoutError, psycopg.Error):
            return []
        finally:
            print(
                daybook("status", "--config", c.config).stdout, c.output("log1").read_text()[-900:]
            )
        return (
            []
            if after == before
            else [f"writes go on; position {position} gave {before}, and now {after}"]
        )


run(check)
