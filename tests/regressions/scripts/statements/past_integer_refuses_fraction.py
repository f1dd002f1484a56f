"""A query of the past refuses 1.5 for a column that was an integer then, where 0.5.0 answered.

Steps: no fault. An INT column becomes NUMERIC. Prepare `... AS OF POSITION $1 WHERE n = $2`, and give it 1.5 and a
position from before the change.
Expected: no row, as for the literal 1.5.
Got: 0A000.
CONTROL=1 gives it 3.0.
"""

import os

import psycopg
from rig import Cluster, run

VALUE = "3.0" if os.environ.get("CONTROL") == "1" else "1.5"


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        db.execute("CREATE TABLE t (n INT); INSERT INTO t VALUES (1), (2)")
        then = db.info.parameter_status("daybook.position")
        db.execute("ALTER TABLE t ALTER n TYPE NUMERIC")
        db.execute("PREPARE q AS SELECT n FROM t AS OF POSITION $1 WHERE n = $2")
        try:
            rows = db.execute(f"EXECUTE q ({then}, {VALUE})").fetchall()
        except psycopg.Error as error:
            return [f"expected no row, got {error.sqlstate}"]
        return [f"expected no row, got {rows}"] * bool(rows)


run(check)
