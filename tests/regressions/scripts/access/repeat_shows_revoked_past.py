"""A repeat is given its stored rows AS OF, though SELECT was revoked before its request committed.

CONTROL=1 revokes after the commit.
"""

import os

import psycopg
from rig import Cluster, run


def check() -> list[str]:
    with Cluster() as c, c.connect() as admin:
        admin.execute("CREATE TABLE rx (id int); INSERT INTO rx VALUES (1)")
        admin.execute("CREATE ROLE ann LOGIN PASSWORD 'pw'; GRANT ALL ON rx TO ann")
        past = f"SELECT * FROM rx AS OF POSITION {admin.info.parameter_status('daybook.position')}"
        with c.connect(user="ann", password="pw") as ann:
            ann.execute("BEGIN; SET LOCAL daybook.request_id = 'fill-1'")
            ann.execute(past)
            if os.environ.get("CONTROL") != "1":
                admin.execute("REVOKE SELECT ON rx FROM ann")
            ann.execute("INSERT INTO rx VALUES (2); COMMIT")
            admin.execute("REVOKE SELECT ON rx FROM ann")
            ann.execute("BEGIN; SET LOCAL daybook.request_id = 'fill-1'")
            try:
                return [f"the repeat was shown {ann.execute(past).fetchall()}"]
            except psycopg.errors.StatementCompletionUnknown:
                return []
            finally:
                ann.execute("ROLLBACK")


run(check)
