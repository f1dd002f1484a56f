"""With no projection running, `backup` exits with 0 and says nothing, though it lacks reads that were answered.

Steps: read, kill the only projection, and back up. If that fails, do as it says: start the projection, and back up again.
Expected: a backup that exits with 0 has every read, and one after a clean stop needs no projection. CONTROL=1 kills nothing.
"""

import os
import re

from rig import Cluster, daybook, run

CONTROL = os.environ.get("CONTROL") == "1"
OURS = "WHERE statement LIKE 'SELECT v FROM t%'"


def check() -> list[str]:
    with Cluster(3, 1) as c:
        c.connect().execute("CREATE TABLE t (k INT PRIMARY KEY, v INT)")
        backup = ("backup", "--config", c.config, "--to", c.scratch / "saved")
        wrong, looks = [], 0
        for end in [c.stop] * 2 + [c.stop if CONTROL else c.kill] * 2:
            with c.connect() as clerk:
                for _ in range(200):
                    clerk.execute("SELECT v FROM t WHERE k = 1")
            looks += 200
            end("proj1")
            done = daybook(*backup)
            c.start("proj1")
            c.settle()
            if done.returncode and end == c.kill and "records of reads" in done.stderr:
                done = daybook(*backup)
            if done.returncode:
                wrong.append(f"after a {end.__name__}, the backup failed: {done.stderr}")
                continue
            reached = re.findall(r"reaches position (\d+)", done.stdout)[0]
            sql = f"SELECT count(*) FROM daybook.reads AS OF POSITION {reached} {OURS}"
            if (got := c.connect().execute(sql.encode()).fetchall()) != [(looks,)]:
                wrong.append(f"after a {end.__name__}, the backup has {got} of {looks} reads")
        return wrong


run(check)
