"""With `stale_after_ms` raised, a removed projection that is cut off answers long after its gap has ended.

Steps: as in read_log/gap_ends_too_early.py, but every node has the documented setting `stale_after_ms = 60000`, and the
`synced` role reads just after the gap's end. Pauses stand in for the partition: first proj2's, then the others'.
Expected: the reads are refused, or listed, or inside the gap (P88). Got: they are answered, lost, and outside it.

CONTROL=1 leaves the setting at its default.
"""

import contextlib
import os
import shutil
import time
from datetime import UTC, datetime

import psycopg
from rig import Cluster, daybook, run, set_mode, wait_for

CONTROL = os.environ.get("CONTROL") == "1"


def configure(c: Cluster) -> None:
    if not CONTROL:
        text = c.config.read_text()
        c.config.write_text(text.replace("stale_after_ms = 10000", "stale_after_ms = 60000"))


def check() -> list[str]:
    with Cluster(projections=2, before_start=configure) as c:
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
        time.sleep(1)
        c.pause("proj2")
        # So that no word of the removal waits in its sockets.
        c.kill("log1", "proj1")
        c.start("log1", "proj1")
        time.sleep(1)
        daybook("member", "remove", "proj2", "--config", c.config).check_returncode()
        admin = c.connect()
        ends = "SELECT max(time) FROM daybook.reads WHERE kind = 'gap'"
        until = wait_for("the gap", lambda: admin.execute(ends).fetchall()[0][0])
        wait_for("the gap's end", lambda: datetime.now(UTC) > until)
        time.sleep(2)
        c.pause("log1", "proj1")
        c.resume("proj2")
        with contextlib.suppress(psycopg.Error):
            for _ in range(5):
                clerk.execute(f"SELECT * FROM rx AS OF POSITION {at} WHERE id = '88-4410'")
                answered.append(datetime.now(UTC))
        c.kill("proj2")
        c.resume("log1", "proj1")
        time.sleep(1)
        since = "SELECT certainty FROM daybook.readers('rx', '88-4410') WHERE time > %s"
        if not answered or admin.execute(since, [until]).fetchall():
            return []
        late = answered[-1] - until
        return [
            f"{len(answered)} reads were answered {late} after the gap's end, and none is listed"
        ]


run(check)
