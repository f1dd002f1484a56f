"""Rows that were refused, and never left, make every other cursor of the transaction fail.

Steps: a reader has two cursors. A late row of the first changes, and the horizon moves the transaction. In a savepoint, FETCH of the
first gets YD002, which closes it. After ROLLBACK TO, it fetches from the second, over a table that nobody has written.
Expected (P27, P28): its rows. Got: YD002, as for a new cursor too.
CONTROL=1 closes the first cursor instead of fetching from it.
"""

import os

import psycopg
from rig import Cluster, run


def check() -> list[str]:
    with Cluster() as c, c.connect() as a, c.connect() as b:
        b.execute(
            "CREATE TABLE u (k INT PRIMARY KEY, v INT); INSERT INTO u SELECT generate_series(1, 50000), 100"
        )
        b.execute("CREATE TABLE quiet (k INT); INSERT INTO quiet VALUES (1)")
        a.execute(
            "BEGIN READ ONLY; DECLARE c CURSOR FOR SELECT v FROM u ORDER BY k; DECLARE old CURSOR FOR SELECT k FROM quiet"
        )
        b.execute("UPDATE u SET v = 90 WHERE k = 50000")
        b.execute(f"CALL daybook.advance_horizon({b.info.parameter_status('daybook.position')})")
        a.execute("SELECT k FROM quiet; SAVEPOINT s")
        try:
            a.execute("CLOSE c" if os.environ.get("CONTROL") == "1" else "FETCH ALL c")
        except psycopg.Error:
            a.execute("ROLLBACK TO s")
        wrong = []
        for sql in "FETCH ALL old", "DECLARE new CURSOR FOR SELECT k FROM quiet; FETCH ALL new":
            try:
                a.execute(sql)
            except psycopg.Error as error:
                wrong.append(f"{sql}: {error.sqlstate} {error.diag.message_primary}")
                a.execute("ROLLBACK TO s")
        a.execute("ROLLBACK")
        return wrong


run(check)
