"""A FETCH gives an error that quotes a value from below the horizon, in a transaction that has seen the newer one.

A reader's cursor is open when a bad value is corrected and the horizon passes its snapshot. Its next query shows
the corrected value. FETCH then fails on the old one. Rows that differ so are refused with YD002; errors are not checked.
CONTROL=1 reads the value without the cast that fails.
"""

import os

import psycopg
from rig import Cluster, run

COLUMN = "v" if os.environ.get("CONTROL") == "1" else "v::int"


def check() -> list[str]:
    with Cluster() as c, c.connect() as db, c.connect() as other:
        other.execute(
            "CREATE TABLE u (k INT PRIMARY KEY, v TEXT); INSERT INTO u SELECT generate_series(1, 50000), '1'"
        )
        other.execute("UPDATE u SET v = 'expired' WHERE k = 50000")
        db.execute(f"BEGIN READ ONLY; DECLARE c CURSOR FOR SELECT {COLUMN} FROM u ORDER BY k")
        other.execute("UPDATE u SET v = '2' WHERE k = 50000")
        other.execute(
            f"CALL daybook.advance_horizon({other.info.parameter_status('daybook.position')})"
        )
        try:
            [(shown,)] = db.execute("SELECT v FROM u WHERE k = 50000").fetchall()
            db.execute("SAVEPOINT s")
            last = str(db.execute("FETCH ALL c").fetchall()[-1])
        except psycopg.Error as error:
            if error.sqlstate == "YD002":
                return []
            last = f"{error.sqlstate} {error}"
        db.execute("ROLLBACK")
        return (
            [f"one transaction was shown {shown!r}, and then {last}"] if "expired" in last else []
        )


run(check)
