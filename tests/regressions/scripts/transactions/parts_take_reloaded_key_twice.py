"""Work in parts takes keys twice, if its table is truncated and loaded again between two calls (W209, P172).

Steps: an update runs in parts under an added primary key, and stops at a bad row. The table is saved, truncated
and loaded again. The bad row is corrected, and the call is sent again.
Expected: an update that also sets the key gets 0A000, and the other raises each row once.
Got: the rows of its first call were raised twice. CONTROL=1 empties the table with DELETE.
"""

import os

import psycopg
from rig import Cluster, run

EMPTY = "DELETE FROM" if os.environ.get("CONTROL") == "1" else "TRUNCATE"
CALL = "CALL daybook.in_parts('raise', $$UPDATE dose SET n = n + 1 / days$$)"


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        db.execute("""CREATE TABLE dose (id int, n int, days int);
            INSERT INTO dose SELECT g, 0, (g <> 2000)::int FROM generate_series(1, 3000) g""")
        db.execute("ALTER TABLE dose ADD PRIMARY KEY (id)")
        try:
            db.execute(CALL.replace("SET n", "SET id = id, n"))
        except psycopg.Error as error:
            if error.sqlstate != "0A000":
                return [f"an update of the key got {error.sqlstate}"]
        else:
            raise AssertionError("the update of the key did not stop")
        try:
            db.execute(CALL)
            raise AssertionError("the work did not stop")
        except psycopg.errors.StatementCompletionUnknown:
            pass
        db.execute("CREATE TABLE saved AS SELECT id, n, 1 AS days FROM dose")
        db.execute(f"{EMPTY} dose")
        db.execute("INSERT INTO dose SELECT * FROM saved")
        db.execute(CALL)
        [(twice,)] = db.execute("SELECT count(*) FROM dose WHERE n <> 1")
        return [f"{twice} rows were not raised once"] * (twice > 0)


run(check)
