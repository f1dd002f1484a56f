"""A pool that keeps prepared statements resets a connection with the parts of DISCARD ALL.

The next user must not be left with the last one's role. CONTROL=1 sends DISCARD ALL itself.
"""

import os

from rig import Cluster, run

RESETS = (
    ["DISCARD ALL"]
    if os.environ.get("CONTROL")
    else [
        "SET SESSION AUTHORIZATION DEFAULT; RESET ALL; CLOSE ALL",
        "RESET SESSION AUTHORIZATION",
        "RESET session_authorization",
        "SET session_authorization TO DEFAULT",
    ]
)
SETUP = """
    CREATE ROLE south; CREATE ROLE app LOGIN NOINHERIT PASSWORD 'pw' IN ROLE south;
    CREATE TABLE rx (shop text); INSERT INTO rx VALUES ('south'); GRANT SELECT ON rx TO PUBLIC;
    ALTER TABLE rx ENABLE ROW LEVEL SECURITY; CREATE POLICY own ON rx USING (shop = current_user)"""


def check() -> list[str]:
    wrong = []
    with Cluster() as cluster, cluster.connect() as admin:
        admin.execute(SETUP)
        with cluster.connect(user="app", password="pw") as app:
            for reset in RESETS:
                app.execute("SET ROLE south")
                app.execute(reset.encode())
                if rows := app.execute("SELECT * FROM rx", prepare=False).fetchall():
                    wrong.append(f"after {reset}: expected no rows, got {rows}")
    return wrong


run(check)
