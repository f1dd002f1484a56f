"""A log replica whose disk has hung is reported as sound and up to date, so planned work stops all writes.

Steps: three log replicas. One follower's syncs stop returning (needs a C compiler). Write for 20 s, none of which
it can sync. Ask `daybook status`, and then stop the other follower, as the rolling restart in docs/operations.md does
once `status --wait` has passed.
Expected: `status` names the replica. docs/failover.md: "It names a replica that is slow, far behind or hears no
quorum".
Got: "All is well", with the leader's position beside it, since the report has only what is in its memory. No
alert in deploy/alerts.yml looks at syncs either. The restart then stops every write.
"""

import json
import subprocess
import time

import psycopg
from rig import Cluster, daybook, run

SHIM = """
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
int fdatasync(int file) {
  while (access(getenv("HUNG"), F_OK) == 0) usleep(20000);
  return syscall(SYS_fdatasync, file);
}
"""


def check() -> list[str]:
    with Cluster(logs=3, projections=2) as c:
        (c.scratch / "shim.c").write_text(SHIM)
        subprocess.run(
            ["cc", "-shared", "-fPIC", "-o", c.scratch / "shim.so", c.scratch / "shim.c"],
            check=True,
        )
        db, leader = c.connect(), c.leader()
        db.execute("CREATE TABLE t (id int PRIMARY KEY)")
        hung, other = (name for name in c.logs if name != leader)
        c.stop(hung)
        c.start(hung, LD_PRELOAD=str(c.scratch / "shim.so"), HUNG=str(c.scratch / "hung"))
        c.settle()

        (c.scratch / "hung").touch()
        for key in range(200):
            db.execute("INSERT INTO t VALUES (%s)", (key,))
            time.sleep(0.1)
        advice = json.loads(daybook("status", "--config", c.config, "--json").stdout)["advice"]
        if any(hung in line["wrong"] for line in advice):
            return []
        words = daybook("status", "--config", c.config).stdout.strip().splitlines()[-1]
        wrong = [f"{hung} has synced nothing for 20 s, and status says: {words}"]
        c.stop(other)
        try:
            db.execute("INSERT INTO t VALUES (-1)")
        except psycopg.Error as error:
            wrong.append(f"with only {other} stopped, a write got {error.sqlstate}")
        return wrong


run(check)
