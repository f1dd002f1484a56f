"""Replicas that took a floor wait 30 s on a hung archive beside a sound one. Checkpoints and the sound archive stop meanwhile.

Promises: P148 ("one archive's outage stops no other"), P229 (at most 10 s are lost), and CHANGELOG.md: a hung folder
"no longer stops archiving".
Steps: a trimmed cluster's first archive hangs. log1 and then log3 get empty disks, and `status --wait` passes after each.
A row is written. 20 s later the site is lost, and the sound archive is restored.
Expected: it has the row. Got: it does not.
CONTROL=1 moves the first archive away instead, so that it fails at once.
"""

import os
import shutil
import time

from hung import hang
from rig import Cluster, daybook, run
from trimming import Archives


def check() -> list[str]:
    with Cluster(logs=3) as c:
        archives = Archives(c)
        archives.trim()
        if os.environ.get("CONTROL") == "1":
            archives.one.rename(c.scratch / "away")
        else:
            hang(c, archives.one)
        for name in ("log1", "log3"):
            c.stop(name)
            shutil.rmtree(c.dir / name)
            c.start(name)
            c.settle()
        db = c.connect()
        db.execute("INSERT INTO filler VALUES (gen_random_uuid(), 'last')")
        position = db.info.parameter_status("daybook.position")
        time.sleep(20)
        c.kill(*c.ports)
        done = daybook(
            "restore", "--from", archives.two, "--keys", archives.safe, "--dir", c.scratch / "new",
            "--position", position, "--logs", 1, "--projections", 1, "--base-port", c.base_port,
        )  # fmt: skip
        return [done.stderr.strip()] if done.returncode else []


run(check)
