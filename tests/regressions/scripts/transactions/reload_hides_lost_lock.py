"""A holder of FOR UPDATE commits with no 40001, though a TRUNCATE and reload took its lock.

P18: nobody writes a locked row until its holder ends, and a holder that lost its lock gets 40001.

In a table of 2,000 rows, A selects row 1 FOR UPDATE and pauses. B truncates the table and puts the same rows back,
which ends A's lock after 2 s. A updates the row and commits.
Expected: A gets 40001, or B waits for A.
Got: both commit.

CONTROL=1 has B use DELETE.
"""

import os

import psycopg
from rig import Cluster, run

EMPTY = "DELETE FROM t" if os.environ.get("CONTROL") == "1" else "TRUNCATE t"
FILL = "INSERT INTO t SELECT i, 0 FROM generate_series(1, 2000) i"


def check() -> list[str]:
    with Cluster(lock_lease="2s") as c, c.connect() as a, c.connect() as b:
        a.execute(f"CREATE TABLE t (id INT PRIMARY KEY, n INT); {FILL}")
        a.execute("BEGIN")
        a.execute("SELECT * FROM t WHERE id = 1 FOR UPDATE")
        try:
            b.execute(f"{EMPTY}; {FILL}")
        except psycopg.Error as error:
            if error.sqlstate == "YD003":
                return []
            raise
        try:
            a.execute("UPDATE t SET n = 1 WHERE id = 1")
            a.execute("COMMIT")
        except psycopg.errors.SerializationFailure:
            a.execute("ROLLBACK")
            return []
        at = [it.info.parameter_status("daybook.position") for it in (b, a)]
        return [
            f"the locked row was rewritten at {at[0]}, and its holder committed at {at[1]} with no 40001"
        ]


run(check)
