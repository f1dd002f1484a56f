"""A grant to a table's own owner is in no catalog and cannot be revoked. After OWNER TO, the old owner still reads and writes.

CONTROL=1 makes no such grant.
"""

import os

import psycopg
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"
GRANTS = "SELECT grantee, privilege_type FROM information_schema.table_privileges WHERE table_name = 'rx'"


def check() -> list[str]:
    wrong = []
    with Cluster() as c, c.connect() as db:
        db.execute("CREATE ROLE leaver LOGIN PASSWORD 'pw'; CREATE ROLE heir")
        db.execute("CREATE TABLE rx (id int PRIMARY KEY, n int); ALTER TABLE rx OWNER TO leaver")
        if not CONTROL:
            db.execute("GRANT ALL ON ALL TABLES IN SCHEMA public TO leaver")
        print("before:", db.execute(GRANTS).fetchall())
        db.execute("ALTER TABLE rx OWNER TO heir; INSERT INTO rx VALUES (1, 30)")
        print("after:", db.execute(GRANTS).fetchall())
        with c.connect(user="leaver", password="pw") as leaver:
            for sql in ("SELECT * FROM rx", "DELETE FROM rx"):
                try:
                    wrong.append(f"the old owner's {sql} gave {leaver.execute(sql).statusmessage}")
                except psycopg.errors.InsufficientPrivilege:
                    pass
    return wrong


run(check)
