"""A transaction that has written is told that an acknowledged table does not exist, and then loses its work for that answer.

Steps: BEGIN; insert; another session creates table u; in a savepoint, a prepared query of u names a column that u lacks; the
program handles that and goes on to insert into u; COMMIT.
Expected: 42703, and a commit, as in 0.4.0 and 0.3.0, and as the same query gets with no argument.
Got: 42P01 (u does not exist), and 40001 at the next statement, whatever that is.
CONTROL=1 sends the query with a literal, in the simple protocol.
"""

import os

import psycopg
from rig import Cluster, run


def check() -> list[str]:
    with Cluster() as c, c.connect() as other, c.connect() as db:
        other.execute("CREATE TABLE note (k INT)")
        db.execute("BEGIN; INSERT INTO note VALUES (1)")
        other.execute("CREATE TABLE u (k INT)")
        probe = ("SELECT dose FROM u WHERE k = %s", [1])
        if os.environ.get("CONTROL") == "1":
            probe = ("SELECT dose FROM u WHERE k = 1", None)
        codes = []
        for sql, arguments in (
            ("SAVEPOINT s", None),
            probe,
            ("ROLLBACK TO s", None),
            ("INSERT INTO u VALUES (1)", None),
            ("COMMIT", None),
        ):
            try:
                db.execute(sql, arguments)
            except psycopg.Error as error:
                codes.append(error.sqlstate)
        return [f"expected only 42703, and got {codes}"] * (codes != ["42703"])


run(check)
