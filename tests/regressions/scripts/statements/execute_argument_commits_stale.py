"""An argument of EXECUTE that reads the database is never checked again, so a stale value commits.

P9: transactions are strictly serializable.

A sends BEGIN; EXECUTE p(daybook.request_succeeded('r')), which inserts that value into t. B then counts t, and saves
the count as request r. A commits.
Expected: A comes first, so B counts 1; or B does, so A saves true or gets 40001.
Got: B counts 0, and A saves NULL at a later position than r's. No order gives that.

CONTROL=1 sends the INSERT itself, with the call in it.
"""

import os

import psycopg
from rig import Cluster, run

CALL = "daybook.request_succeeded('r')"
WRITE = (
    f"INSERT INTO t VALUES (1, {CALL})"
    if os.environ.get("CONTROL") == "1"
    else f"EXECUTE p({CALL})"
)


def check() -> list[str]:
    with Cluster() as c, c.connect() as a, c.connect() as b:
        a.execute("CREATE TABLE t (id INT PRIMARY KEY, saved BOOL); CREATE TABLE counts (n BIGINT)")
        a.execute("PREPARE p(bool) AS INSERT INTO t VALUES (1, $1)")
        a.execute("BEGIN")
        try:
            a.execute(WRITE)
        except psycopg.errors.FeatureNotSupported:
            return []
        b.execute("""BEGIN; SET LOCAL daybook.request_id = 'r';
                     INSERT INTO counts SELECT count(*) FROM t; COMMIT""")
        try:
            a.execute("COMMIT")
        except psycopg.errors.SerializationFailure:
            return []
        at = [it.info.parameter_status("daybook.position") for it in (b, a)]
        count, saved = b.execute("SELECT n, saved FROM counts, t").fetchone()
        if count == 0 and saved is not True:
            return [
                f"r counted 0 rows and committed at {at[0]}, yet {CALL} was saved as {saved} at {at[1]}"
            ]
    return []


run(check)
