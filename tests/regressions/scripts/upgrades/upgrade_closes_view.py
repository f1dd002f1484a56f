"""The upgrade makes a sound view unreadable for everyone, the administrator too.

Steps: under 0.3.0 a superuser makes a view and gives it to admin. That role is later dropped, or loses SUPERUSER, and the
horizon passes. Upgrade, and read the view.
Expected: its row, as just before the upgrade (P78). Got: 42501.

CONTROL=1 does not move the horizon.
"""

import os

import psycopg
from rig import Cluster, run
from stored import Stored

CONTROL = os.environ.get("CONTROL") == "1"
FATES = {"gone": "DROP ROLE gone", "demoted": "ALTER ROLE demoted NOSUPERUSER"}


def unreadable(c: Cluster) -> list[str]:
    wrong: list[str] = []
    with c.connect() as admin, c.connect(user="clerk", password="pw") as clerk:
        for db in (admin, clerk):
            for name in FATES:
                try:
                    assert db.execute(f"SELECT * FROM by_{name}").fetchall() == [(1,)]
                except psycopg.errors.InsufficientPrivilege as error:
                    wrong.append(f"{db.info.user} reads by_{name}: {error}")
    return wrong


def make(c: Cluster) -> None:
    with c.connect() as db:
        db.execute("CREATE TABLE t (n INT); CREATE ROLE clerk LOGIN PASSWORD 'pw'")
        for name, fate in FATES.items():
            db.execute(f"CREATE ROLE {name} SUPERUSER LOGIN PASSWORD 'pw'")
            with c.connect(user=name, password="pw") as author:
                author.execute(f"CREATE VIEW by_{name} AS SELECT * FROM t")
                author.execute(f"ALTER VIEW by_{name} OWNER TO admin")
                author.execute(f"GRANT SELECT ON by_{name} TO clerk")
            db.execute(fate)
        db.execute("INSERT INTO t VALUES (1)")
        if not CONTROL:
            db.execute(
                f"CALL daybook.advance_horizon({db.info.parameter_status('daybook.position')})"
            )
    assert not unreadable(c)


def check() -> list[str]:
    with Stored("0.3.0", make) as c:
        return unreadable(c)


run(check)
