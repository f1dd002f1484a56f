"""`verify` calls a sound replica damaged, if it took a floor while it still had an open segment of 0.3.0.

Promises: P91 (`verify` passes a sound folder), P163 and P222.
Steps: 0.3.0 begins a cluster. It is upgraded and trimmed. log3 rejoins on its folder from before that, and is stopped in order.
Expected: its folder verifies. Got: "the log is damaged at position N", in that segment.
CONTROL=1 begins with 0.4.0.
"""

import os
import shutil
import time

from rig import Cluster, daybook, run, wait_for
from stored import Stored, seal
from trimming import Archives

CONTROL = os.environ.get("CONTROL") == "1"


def make(c: Cluster) -> None:
    c.connect().execute("CREATE TABLE scans (scan BYTEA)")
    seal(c, 1)


def check() -> list[str]:
    with Stored("0.4.0" if CONTROL else "0.3.0", make, logs=3, starts=False) as c:
        shutil.copytree(c.dir / "log3", c.scratch / "copy")
        c.start(*c.ports)
        c.settle_upgraded()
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
