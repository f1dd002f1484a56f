"""`verify` calls a sound replica damaged, if it took a floor while it still had an open segment of 0.3.0.

Needs DAYBOOK_THIRD and DAYBOOK_FOURTH.
Promises: P91 (`verify` passes a sound folder), P163 and P222.
Steps: 0.3.0 begins a cluster. It is upgraded and trimmed. log3 rejoins on its folder from before that, and is stopped in order.
Expected: its folder verifies. Got: "the log is damaged at position N", in that segment.
CONTROL=1 begins with 0.4.0.
"""

import os
import shutil
import time

import rig
from rig import Cluster, daybook, run, wait_for
from trimming import Archives

NEW = rig.DAYBOOK


def check() -> list[str]:
    rig.DAYBOOK = os.environ[
        "DAYBOOK_FOURTH" if os.environ.get("CONTROL") == "1" else "DAYBOOK_THIRD"
    ]
    with Cluster(logs=3) as c:
        with c.connect() as db:
            db.execute("CREATE TABLE scans (id TEXT PRIMARY KEY, scan TEXT)")
            while not any((c.dir / "log3").glob("*.sealed")):
                scan = os.urandom(200_000).hex()
                db.execute("INSERT INTO scans VALUES (%s, %s)", [scan[:32], scan])
        c.stop(*c.ports)
        shutil.copytree(c.dir / "log3", c.scratch / "copy")
        rig.DAYBOOK = NEW
        c.start(*c.ports)
        c.settle()
        wait_for("version 6", lambda: c.status()["proj1"]["cluster_version"] >= 6)
        end = c.status()["log3"]["commit_position"]
        archives = Archives(c)
        archives.trim()

        def is_past_it() -> bool:
            archives.fill(8)
            # A new uploader joins the small parts.
            archives.run("rotate-key", "--keys", archives.safe).check_returncode()
            archives.fill(1)
            time.sleep(12)
            return min(archives.floors()) > end

        wait_for("a floor past the old log", is_past_it, 120)
        c.stop("log3")
        shutil.rmtree(c.dir / "log3")
        (c.scratch / "copy").rename(c.dir / "log3")
        c.start("log3")
        c.settle()
        c.stop("log3")
        print(sorted(os.listdir(c.dir / "log3")))
        done = daybook("verify", "--data", c.dir / "log3", "--keys", c.dir)
        c.start("log3")
        c.settle()
        time.sleep(8)
        print(sorted(os.listdir(c.dir / "log3")))
        return [done.stderr.strip()] if done.returncode else []


run(check)
