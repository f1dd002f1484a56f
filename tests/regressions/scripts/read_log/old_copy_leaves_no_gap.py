"""A projection is put back to a copy of its folder that is well over 10 s old. Answered reads are lost, with no gap.

Steps: a `synced` role has a session on a quiet projection. The folder is copied, as by a disk snapshot. 25 s later the
role reads a prescription 20 times while the log is away. The projection dies, and starts again on the copy.
Expected: the reads or a gap. read-log.md: a gap is committed if it starts "on a copy of its own that is over 10 s old".
Got: neither. The age of a folder rises only after a batch commits, and reaches the log only with a later batch.

With CONTROL=1 the projection is not quiet in the 25 s.
"""

import os
import shutil
import time

from rig import Cluster, run, set_mode

CONTROL = os.environ.get("CONTROL") == "1"


def check() -> list[str]:
    with Cluster(projections=2) as c:
        admin, folder, copy = c.connect(), c.dir / "proj2", c.scratch / "snapshot"
        admin.execute("CREATE TABLE rx (id text PRIMARY KEY)")
        admin.execute("CREATE ROLE clerk LOGIN PASSWORD 'pw'; GRANT SELECT ON rx TO clerk")
        set_mode(admin, "synced", "clerk")
        [(at,)] = admin.execute("INSERT INTO rx VALUES ('88-4410') RETURNING _position")
        clerk = c.connect("proj2", user="clerk", password="pw")
        time.sleep(1)
        c.pause("proj2")
        shutil.copytree(folder, copy)
        c.resume("proj2")
        for _ in range(25):
            time.sleep(1)
            if CONTROL:
                clerk.execute("SELECT 1")
        c.kill("log1")
        query = f"SELECT * FROM rx AS OF POSITION {at} WHERE id = '88-4410'"
        answered = sum(len(clerk.execute(query).fetchall()) for _ in range(20))
        c.kill("proj2")
        shutil.rmtree(folder)
        copy.rename(folder)
        c.start("log1", "proj2")
        c.settle()
        c.connect("proj2").execute("SELECT 1")
        time.sleep(1)
        rows = [
            it for (it,) in admin.execute("SELECT certainty FROM daybook.readers('rx', '88-4410')")
        ]
        if "gap" in rows or rows.count("certain") >= answered:
            return []
        return [
            f"{answered} reads were answered, {rows.count('certain')} are listed, and there is no gap"
        ]


run(check)
