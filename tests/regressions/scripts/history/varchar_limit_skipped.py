"""A value taken from history() is stored in a VARCHAR(n) that it does not fit.

Steps: store 'abcdefgh' in VARCHAR(10), change it to 'abc', and shorten the column to VARCHAR(3). Then restore the
earlier value from history(), with UPDATE and with INSERT. Also cast it to varchar(3).

Expected, as for any such value in PostgreSQL: 22001 for both writes, and 'abc' from the cast.
Got: both writes succeed, so live rows of a VARCHAR(3) hold 8 characters. The cast gives 'abcdefgh'.
"""

import psycopg
from rig import Cluster, run

FIRST = "FROM history('rx') WHERE id = 1 AND _op = 'insert'"


def check() -> list[str]:
    wrong = []
    with Cluster() as c:
        db = c.connect()
        db.execute("CREATE TABLE rx (id int PRIMARY KEY, code varchar(10))")
        db.execute("INSERT INTO rx VALUES (1, 'abcdefgh')")
        db.execute("UPDATE rx SET code = 'abc'")
        db.execute("ALTER TABLE rx ALTER code TYPE varchar(3)")
        if (cast := db.execute(f"SELECT code::varchar(3) {FIRST}").fetchall()) != [("abc",)]:
            wrong.append(f"the cast to varchar(3): expected abc, got {cast}")
        for write in [
            f"UPDATE rx SET code = (SELECT code {FIRST})",
            f"INSERT INTO rx SELECT 2, code {FIRST}",
        ]:
            try:
                stored = db.execute(f"{write} RETURNING code").fetchall()
            except psycopg.DataError:
                continue
            wrong.append(f"{write}: expected 22001, but it stored {stored}")
    return wrong


run(check)
