"""`daybook backup` exits with 0, and lacks a write that was acknowledged before it began.

Steps: three log replicas. Stop one follower, and write 100 MiB. Write one more row, and kill the other two replicas as
soon as it is acknowledged. Start `backup`. Start the two followers again. One is elected, and must bring the other up
to date before it learns which of its entries have committed.
Expected: "When it exits with 0, the backup holds every write that was acknowledged before it began." Or it exits with 1.
Got: it takes the new leader's stale commit point, says "reaches position 30" where the write is at 31, and exits with 0.
"""

import os
import re
import subprocess

from rig import DAYBOOK, Cluster, run


def attempt() -> list[str]:
    with Cluster(logs=3) as c, c.connect() as db:
        db.execute("CREATE TABLE scans (id INT PRIMARY KEY, image BYTEA)")
        leader = c.leader()
        behind, current = (name for name in c.logs if name != leader)
        c.stop(behind)
        for key in range(25):
            db.execute("INSERT INTO scans VALUES (%s, %b)", [key, os.urandom(4 << 20)])
        db.execute("INSERT INTO scans VALUES (-1, '')")
        saved = int(db.info.parameter_status("daybook.position") or 0)
        c.processes[current].kill()
        c.kill(leader, current)

        command = [DAYBOOK, "backup", "--config", c.config, "--to", c.scratch / "backup"]
        with subprocess.Popen(
            command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
        ) as backup:
            c.start(current, behind)
            said = backup.communicate(timeout=90)[0]
        if backup.returncode != 0:
            return []
        reached = int(re.findall(r"reaches position (\d+)", said)[0])
        if reached >= saved:
            return []
        return [
            f"backup exited with 0 at position {reached}, but position {saved} had been acknowledged"
        ]


run(lambda: attempt() or attempt() or attempt())
