"""A READ ONLY transaction gets 40001 from its open cursor, after the feed has moved its snapshot.

Steps: BEGIN READ ONLY; declare a cursor over 20,000 rows; fetch 2. Another session updates the last rows, at position p.
Read daybook.changes(p) under a savepoint. Fetch the rest, and commit.
Expected (docs/transactions.md): one that only reads gets no 40001. The feed moves it "or else gets 55000". The cursor gives its rows.
Got: the feed answers, then FETCH gets 40001, and the transaction is lost. Before, the feed got YD001 and the cursor went on.
CONTROL=1 leaves the feed out.
"""

import os

import psycopg
from rig import Cluster, run


def check() -> list[str]:
    with Cluster() as c, c.connect() as a, c.connect() as b:
        b.execute("CREATE TABLE big AS SELECT g FROM generate_series(1, 20000) g")
        a.execute("BEGIN READ ONLY")
        a.execute("DECLARE c CURSOR FOR SELECT g FROM big")
        a.execute("FETCH 2 c")
        b.execute("UPDATE big SET g = -g WHERE g > 19990")
        p = b.execute("SHOW daybook.position").fetchone()[0]
        if os.environ.get("CONTROL") != "1":
            a.execute("SAVEPOINT s")
            try:
                a.execute(f"SELECT count(*) FROM daybook.changes({p})")
            except psycopg.Error as error:
                assert error.sqlstate in ("YD001", "55000"), error
                a.execute("ROLLBACK TO s")
        try:
            rest = [g for (g,) in a.execute("FETCH ALL c")]
            a.execute("COMMIT")
        except psycopg.Error as error:
            a.close()
            return [f"the reader's cursor got {error.sqlstate} {error.diag.message_primary}"]
        return [] if sorted(rest) == list(range(3, 20001)) else ["the cursor's rows differ"]


run(check)
