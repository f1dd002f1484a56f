"""After a hung archive has been replaced as the manual says, no log replica trims again, and `status` says that all is well.

Promise (docs/trimming.md, P97): an archive can be replaced "even if /mnt/old is lost", and `archive status` gives
"why one has stopped trimming".

Steps: trim to two folders. The first hangs, as a dead NFS mount does, and is then taken away, as by `umount -l`.
Add a third, leave the first, and write 40 MiB.

Expected: the floors rise, or `status` says that trimming has stopped.
Got: they stand still until each replica is restarted, with no advice. The disks fill.

CONTROL=1 takes the folder away without a hang.
"""

import json
import os
import time

from hung import hang
from rig import Cluster, run, wait_for
from trimming import Archives

CONTROL = os.environ.get("CONTROL") == "1"


def check() -> list[str]:
    with Cluster(logs=3) as c:
        archives = Archives(c)
        archives.trim()
        if not CONTROL:
            hang(c, archives.one)
        time.sleep(4)
        archives.one.rename(c.scratch / "gone")
        archives.one.write_text("")
        archives.run("set", archives.one, archives.two, archives.three).check_returncode()
        wait_for(
            "the move", lambda: not archives.run("set", archives.two, archives.three).returncode
        )
        with c.connect() as admin:
            [(moved_at,)] = admin.execute("SELECT max(_position) FROM filler")
        archives.fill(40)
        try:
            wait_for("higher floors", lambda: min(archives.floors()) > moved_at, 35)
        except TimeoutError:
            status = json.loads(archives.run("status", "--json").stdout)
            if not status["advice"]:
                return [
                    f"the floors stay at {archives.floors()}, though both archives reach "
                    f"{status['archived_position']}, and there is no advice"
                ]
        return []


run(check)
