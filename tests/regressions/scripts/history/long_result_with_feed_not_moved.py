"""R107 remains if the query has begun to send rows before it reaches the feed.

Steps: BEGIN; read a quiet table; another session commits at p; SELECT g FROM big UNION ALL SELECT position FROM daybook.changes(p).
Expected (docs/transactions.md): the transaction moves, or gets 55000. Got: YD001, "retry once it commits", though p has committed.
CONTROL=1 gives `big` 10 rows in place of 20,000.
"""

import os

import psycopg
from rig import Cluster, run


def check() -> list[str]:
    rows = 10 if os.environ.get("CONTROL") == "1" else 20000
    with Cluster() as c, c.connect() as a, c.connect() as b:
        b.execute(
            f"CREATE TABLE big AS SELECT g FROM generate_series(1, {rows}) g; CREATE TABLE t (n int)"
        )
        a.execute("BEGIN")
        a.execute("SELECT count(*) FROM big")
        b.execute("INSERT INTO t VALUES (1)")
        p = b.execute("SHOW daybook.position").fetchone()[0]
        try:
            a.execute(f"SELECT g FROM big UNION ALL SELECT position FROM daybook.changes({p})")
        except psycopg.Error as error:
            return [f"got {error.sqlstate} {error.diag.message_primary}"]
        return []


run(check)
