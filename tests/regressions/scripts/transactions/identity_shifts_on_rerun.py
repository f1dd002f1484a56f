"""After a timeout in a savepoint, a transaction that runs again gives its rows other identity values, and so gets 40001.

Steps: no fault. In a savepoint, a large INSERT into a table with a serial column times out. The transaction returns to the
savepoint, inserts one row with RETURNING id, and doubles a counter. Another client adds to that counter. The first commits.
Expected: it commits. Nothing that it has seen was changed by anyone.
Got: 40001.
CONTROL=1 leaves the large INSERT out.
"""

import contextlib
import os

import psycopg
from rig import Cluster, run


def check() -> list[str]:
    with Cluster() as c, c.connect() as one, c.connect() as two:
        one.execute("CREATE TABLE fill (id serial, quantity int)")
        one.execute(
            "CREATE TABLE counter (id int PRIMARY KEY, n int); INSERT INTO counter VALUES (1, 1)"
        )
        one.execute("BEGIN")
        one.execute("SAVEPOINT load")
        one.execute("SET LOCAL statement_timeout = '100ms'")
        if os.environ.get("CONTROL") != "1":
            with contextlib.suppress(psycopg.errors.QueryCanceled):
                one.execute("INSERT INTO fill (quantity) SELECT generate_series(1, 1000000)")
                raise RuntimeError("the large insert did not time out")
        one.execute("ROLLBACK TO load")
        shown = one.execute("INSERT INTO fill (quantity) VALUES (1) RETURNING id").fetchall()
        one.execute("UPDATE counter SET n = n * 2 WHERE id = 1")
        two.execute("UPDATE counter SET n = n + 1 WHERE id = 1")
        try:
            one.execute("COMMIT")
        except psycopg.errors.SerializationFailure:
            return [
                f"it was shown id {shown[0][0]} and UPDATE 1, which nobody changed, and its commit got 40001"
            ]
        saved = two.execute("SELECT id FROM fill").fetchall()
        return [] if saved == shown else [f"it was shown {shown}, and saved {saved}"]


run(check)
