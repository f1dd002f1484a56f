"""A read-only transaction with an open cursor gets 40001 once the horizon has passed its snapshot.

Steps: BEGIN READ ONLY; open a cursor on a table that nobody writes; the horizon passes; read a row of another table, which is
answered; another session updates that row; fetch on.
Expected (P12, P28): the cursor's rows, as in 0.4.0 and 0.3.0. Both results are true of the snapshot that it has moved to, which is retained.
Got: 40001.
CONTROL=1 leaves the horizon where it is.
"""

import os

import psycopg
from rig import Cluster, run


def check() -> list[str]:
    with Cluster() as c, c.connect() as other, c.connect() as db:
        other.execute(
            "CREATE TABLE archive (k INT PRIMARY KEY); INSERT INTO archive SELECT generate_series(1, 50000)"
        )
        other.execute(
            "CREATE TABLE stock (k INT PRIMARY KEY, n INT); INSERT INTO stock VALUES (1, 5)"
        )
        db.execute(
            "BEGIN READ ONLY; DECLARE c CURSOR FOR SELECT k FROM archive ORDER BY k; FETCH 1 c"
        )
        other.execute("INSERT INTO stock VALUES (2, 5)")
        if os.environ.get("CONTROL") != "1":
            other.execute(
                f"CALL daybook.advance_horizon({other.info.parameter_status('daybook.position')})"
            )
        try:
            db.execute("SELECT n FROM stock WHERE k = 1")
            other.execute("UPDATE stock SET n = 4 WHERE k = 1")
            assert db.execute("FETCH ALL c").rowcount == 49_999
            db.execute("COMMIT")
        except psycopg.errors.SerializationFailure as error:
            db.execute("ROLLBACK")
            return [f"a read-only transaction got 40001: {error.diag.message_primary}"]
        return []


run(check)
