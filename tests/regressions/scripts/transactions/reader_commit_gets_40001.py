"""A read-only transaction gets 40001 at COMMIT, for cursor rows that it was refused.

Steps: a reader has two long cursors. A late row of both changes, and the horizon moves the transaction. FETCH of each gets YD002
in a savepoint, and it returns to that. COMMIT.
Expected (P12): success. Got: 40001.
CONTROL=1 leaves the horizon where it is.
"""

import os

import psycopg
from rig import Cluster, run


def check() -> list[str]:
    with Cluster() as c, c.connect() as a, c.connect() as b:
        b.execute(
            "CREATE TABLE u (k INT PRIMARY KEY, v INT); INSERT INTO u SELECT generate_series(1, 50000), 100"
        )
        a.execute(
            "BEGIN READ ONLY; DECLARE c CURSOR FOR SELECT v FROM u ORDER BY k; DECLARE d CURSOR FOR SELECT k, v FROM u ORDER BY k"
        )
        b.execute("UPDATE u SET v = 90 WHERE k = 50000")
        if os.environ.get("CONTROL") != "1":
            b.execute(
                f"CALL daybook.advance_horizon({b.info.parameter_status('daybook.position')})"
            )
        a.execute("SELECT v FROM u WHERE k = 1; SAVEPOINT s")
        for name in "cd":
            try:
                a.execute(f"FETCH ALL {name}")
            except psycopg.Error as error:
                assert error.sqlstate == "YD002", error
                a.execute("ROLLBACK TO s")
        try:
            a.execute("COMMIT")
        except psycopg.errors.SerializationFailure:
            a.execute("ROLLBACK")
            return ["the COMMIT of a read-only transaction got 40001"]
        return []


run(check)
