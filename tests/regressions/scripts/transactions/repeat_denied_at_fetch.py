"""The repeat of a committed request gets 42501 at FETCH after a REVOKE, as if it had failed.

CONTROL=1 leaves the REVOKE out.
"""

import os

import psycopg
from rig import Cluster, run


def begin(db: psycopg.Connection) -> None:
    db.execute("BEGIN; SET LOCAL daybook.request_id = 'fill-1'")
    db.execute("DECLARE c CURSOR FOR SELECT * FROM rx")


def check() -> list[str]:
    with Cluster() as c, c.connect() as admin:
        admin.execute("CREATE TABLE rx (id int); INSERT INTO rx VALUES (1)")
        admin.execute("CREATE ROLE ann LOGIN PASSWORD 'pw'; GRANT ALL ON rx TO ann")
        with c.connect(user="ann", password="pw") as ann:
            begin(ann)
            ann.execute("FETCH c; INSERT INTO rx VALUES (2); COMMIT")
            begin(ann)
            if os.environ.get("CONTROL") != "1":
                admin.execute("REVOKE SELECT ON rx FROM ann")
            try:
                ann.execute("FETCH c")
            except psycopg.Error as error:
                if error.sqlstate != "40003":
                    return [f"the request had committed, and its repeat got {error.sqlstate}"]
            finally:
                ann.execute("ROLLBACK")
    return []


run(check)
