"""Work in parts takes keys twice, if its table is truncated and loaded again between two calls (W209, P172).

Steps: an update that sets an added primary key runs in parts, and stops at a bad row. The table is saved, truncated
and loaded again. The bad row is corrected, and the call is sent again.
Expected: no row is raised twice. Got: those of the first call are. CONTROL=1 empties the table with DELETE.
"""

import os

import psycopg
from rig import Cluster, run

EMPTY = "DELETE FROM" if os.environ.get("CONTROL") == "1" else "TRUNCATE"
CALL = "CALL daybook.in_parts('raise', $$UPDATE dose SET id = id, n = n + 1 / days$$)"


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        db.execute("""CREATE TABLE dose (id int, n int, days int);
            INSERT INTO dose SELECT g, 0, (g <> 2000)::int FROM generate_series(1, 3000) g""")
        db.execute("ALTER TABLE dose ADD PRIMARY KEY (id)")
        try:
            db.execute(CALL)
            raise AssertionError("the work did not stop")
        except psycopg.errors.StatementCompletionUnknown:
            pass
        db.execute("CREATE TABLE saved AS SELECT id, n, 1 AS days FROM dose")
        db.execute(f"{EMPTY} dose")
        db.execute("INSERT INTO dose SELECT * FROM saved")
        db.execute(CALL)
        [(twice,)] = db.execute("SELECT count(*) FROM dose WHERE n > 1")
        return [f"{twice} rows were raised twice"] * (twice > 0)


run(check)
