"""Some views' rows still outlive the right to them, in a cursor and a repeat (P79, P14).

Steps: Ana may read only a view. She commits a request that reads it, and holds a cursor. The view goes by
(1) pg_auth_members, (2) has_table_privilege(..., 'UPDATE') or (3) has_schema_privilege, and that is revoked,
or (4) it is of VALUES, and is replaced. A new query no longer gives her the row.
Expected: errors. Got: the row from both.
CONTROL=1 also revokes SELECT on the view.
"""

import os

import psycopg
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"
BASE = """CREATE ROLE ana LOGIN PASSWORD 'pw'; CREATE TABLE visit (n int); GRANT ALL ON visit TO ana;
    CREATE TABLE rx (id int PRIMARY KEY, ward text, drug text); INSERT INTO rx VALUES (1, 'north', 'secret')"""


def request(c: Cluster, *statements: str) -> object:
    with c.connect(user="ana", password="pw") as ana:
        try:
            with ana.transaction():
                ana.execute("SET LOCAL daybook.request_id = 'r'")
                results = [ana.execute(it) for it in (*statements, "INSERT INTO visit VALUES (1)")]
                return [it.fetchall() for it in results if it.description]
        except psycopg.Error as error:
            return f"{error.sqlstate} {error.diag.message_primary}"


ROWS = "SELECT drug FROM rx WHERE "
MEMBERS = """ward IN (SELECT g.rolname FROM pg_auth_members m JOIN pg_roles g ON g.oid = m.roleid
    JOIN pg_roles u ON u.oid = m.member WHERE u.rolname = current_user)"""
CASES = [
    (ROWS + MEMBERS, "REVOKE north FROM ana"),
    (ROWS + "has_table_privilege('visit', 'UPDATE')", "REVOKE UPDATE ON visit FROM ana"),
    (ROWS + "has_schema_privilege(ward, 'USAGE')", "REVOKE USAGE ON SCHEMA north FROM ana"),
    (
        "SELECT * FROM (VALUES ('secret')) x (drug)",
        "CREATE OR REPLACE VIEW v AS SELECT * FROM (VALUES ('no')) x (drug)",
    ),
]


def attempt(view: str, change: str) -> list[str]:
    with Cluster() as c, c.connect() as db:
        db.execute(f"""{BASE}; CREATE ROLE north; GRANT north TO ana; CREATE SCHEMA north;
            GRANT USAGE ON SCHEMA north TO ana; CREATE VIEW v AS {view}; GRANT SELECT ON v TO ana""")
        assert "secret" in str(request(c, "SELECT * FROM v"))
        ana = c.connect(user="ana", password="pw")
        ana.execute("DECLARE held CURSOR WITH HOLD FOR SELECT * FROM v")
        db.execute(change)
        assert "secret" not in str(ana.execute("SELECT * FROM v").fetchall())
        if CONTROL:
            db.execute("REVOKE SELECT ON v FROM ana")
        got = {"repeat": request(c, "SELECT * FROM v")}
        try:
            got["cursor"] = ana.execute("FETCH ALL held").fetchall()
        except psycopg.Error as error:
            assert error.sqlstate in ("42501", "55000")
        return [
            f"after {change}, the {what} gives {it}"
            for what, it in got.items()
            if "secret" in str(it)
        ]


run(lambda: [line for case in CASES for line in attempt(*case)])
