"""Once the horizon has passed it, the upgrade does not mend a view by which a member reads as a superuser.

Steps: under 0.3.0, a member of a superuser role replaces that role's view with a query of a table it may not read.
admin grants the view to someone, and the horizon passes. Upgrade. The member reads the view.
Expected: 42501 (P78; roles.md: "reads as that member"). Got: the table's rows.

CONTROL=1 does not move the horizon.
"""

import os

import psycopg
from rig import Cluster, run
from stored import Stored

CONTROL = os.environ.get("CONTROL") == "1"


def make(c: Cluster) -> None:
    with c.connect() as db:
        db.execute("CREATE TABLE secret (n INT); CREATE ROLE dba SUPERUSER; CREATE ROLE clerk")
        db.execute(
            "CREATE ROLE m LOGIN PASSWORD 'pw'; GRANT dba TO m; GRANT CREATE ON SCHEMA public TO m"
        )
        db.execute("CREATE VIEW v AS SELECT 0 AS n; ALTER VIEW v OWNER TO dba")
        with c.connect(user="m", password="pw") as member:
            member.execute("CREATE OR REPLACE VIEW v AS SELECT * FROM secret")
        db.execute("GRANT SELECT ON v TO clerk")
        db.execute("INSERT INTO secret VALUES (1)")
        if not CONTROL:
            db.execute(
                f"CALL daybook.advance_horizon({db.info.parameter_status('daybook.position')})"
            )


def check() -> list[str]:
    with Stored("0.3.0", make) as c, c.connect(user="m", password="pw") as member:
        try:
            return [f"the member read {member.execute('SELECT * FROM v').fetchall()}"]
        except psycopg.errors.InsufficientPrivilege:
            return []


run(check)
