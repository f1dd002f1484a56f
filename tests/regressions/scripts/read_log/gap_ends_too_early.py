"""A projection that is removed while it is cut off goes on answering after the end of the gap that stands for it.

Steps: proj2 is out of touch, and the operator removes it. The others commit a gap that ends now. A `synced` role's
session on proj2 then reads a prescription AS OF a position. Pauses stand in for the partition: first proj2's, then
the others'. The operator asks who read the record since the removal.
Expected: the reads, or a gap that covers them. Got: nothing, and the gap's own times end before the reads.

With CONTROL=1 the role reads before the removal.
"""

import contextlib
import os
import shutil
import time
from datetime import UTC, datetime

import psycopg
from rig import Cluster, daybook, run, set_mode, wait_for

CONTROL = os.environ.get("CONTROL") == "1"


def check() -> list[str]:
    with Cluster(projections=2) as c:
        # As on its own machine, proj2 does not see the operator's cluster.toml change.
        c.stop("proj2")
        shared, c.config = c.config, shutil.copytree(c.dir, c.scratch / "machine") / "cluster.toml"
        c.start("proj2")
        c.config = shared
        c.settle()
        admin = c.connect()
        admin.execute("CREATE TABLE rx (id text PRIMARY KEY)")
        admin.execute("CREATE ROLE clerk LOGIN PASSWORD 'pw'; GRANT SELECT ON rx TO clerk")
        set_mode(admin, "synced", "clerk")
        [(at,)] = admin.execute("INSERT INTO rx VALUES ('88-4410') RETURNING _position")
        clerk, answered = c.connect("proj2", user="clerk", password="pw"), list[datetime]()

        def read() -> None:
            with contextlib.suppress(psycopg.Error):
                for _ in range(20):
                    clerk.execute(f"SELECT * FROM rx AS OF POSITION {at} WHERE id = '88-4410'")
                    answered.append(datetime.now(UTC))

        time.sleep(1)
        if CONTROL:
            read()
        c.pause("proj2")
        # So that no word of the removal waits in its sockets.
        c.kill("log1", "proj1")
        c.start("log1", "proj1")
        time.sleep(1)
        admin = c.connect()
        daybook("member", "remove", "proj2", "--config", c.config).check_returncode()
        ends = "SELECT max(time) FROM daybook.reads WHERE kind = 'gap'"
        until = wait_for("the gap", lambda: admin.execute(ends).fetchall()[0][0])
        time.sleep(1)
        c.pause("log1", "proj1")
        c.resume("proj2")
        if not CONTROL:
            read()
        c.kill("proj2")
        c.resume("log1", "proj1")
        time.sleep(1)
        late = [it for it in answered if it > until]
        since = "SELECT certainty FROM daybook.readers('rx', '88-4410') WHERE time > %s"
        if not late or admin.execute(since, [until]).fetchall():
            return []
        return [
            f"{len(late)} reads were answered up to {late[-1] - until} after the gap's end, and none is listed"
        ]


run(check)
