"""While `stale_after_ms` is being lowered one node at a time, REVOKE and advance_horizon return too soon.

Steps: lower it from 10000 to 1000 in cluster.toml, and restart proj1, as the first step of a rolling restart.
proj2 is out of touch. On proj1, revoke an auditor's privilege and advance the horizon. Then ask proj2.
Expected: proj2 refuses, or the differing setting is refused or allowed for. docs/roles.md and
docs/guarantees.md promise that once these return, no projection answers.
Got: both return after a second, and proj2 shows the revoked auditor a row from below the horizon.
docs/operations.md says that the setting "must be the same on every node", but nothing checks it.
"""

import re
import time

import psycopg
from rig import Cluster, run


def check() -> list[str]:
    with Cluster(projections=2) as c:
        with c.connect() as admin:
            admin.execute("CREATE TABLE rx (id INT PRIMARY KEY)")
            admin.execute("CREATE ROLE auditor LOGIN PASSWORD 'pw'")
            # A strict role would be refused anyway, because proj2 cannot commit its record.
            admin.execute("ALTER ROLE auditor SET daybook.read_log = 'synced'")
            admin.execute("GRANT SELECT ON rx TO auditor")
            [(old,)] = admin.execute("INSERT INTO rx VALUES (1) RETURNING _position")
            [(new,)] = admin.execute("INSERT INTO rx VALUES (2) RETURNING _position")
        text, found = re.subn(
            r"stale_after_ms = \d+", "stale_after_ms = 1000", c.config.read_text()
        )
        c.config.write_text(text if found else f"{text}\n[settings]\nstale_after_ms = 1000\n")
        c.stop("proj1")
        c.start("proj1")
        time.sleep(2)
        if not c.alive("proj1"):
            return []
        c.settle()
        admin, auditor = c.connect(), c.connect("proj2", user="auditor", password="pw")
        auditor.execute("SELECT 1")
        c.pause("proj2")
        time.sleep(2.5)  # Its peers drop their connections, so nothing waits for it in a socket.
        admin.execute("REVOKE SELECT ON rx FROM auditor")
        admin.execute("CALL daybook.advance_horizon(%s)", [new])
        c.kill("log1", "proj1")
        c.resume("proj2")
        try:
            rows = auditor.execute("SELECT id FROM rx AS OF POSITION %s", [old]).fetchall()
        except psycopg.DatabaseError:
            return []
        return [f"after REVOKE and advance_horizon had returned, proj2 answered {rows}"]


run(check)
