"""A projection that sheds its clients lets an open transaction finish.

Steps: a transaction writes a row. Its projection then hears the log 0.6 s late, and sends its readers away.
The row changes. The transaction reads it as of that change, and commits. Both must catch up.
Expected: it commits. CONTROL=1 has no readers, so nothing is shed.
"""

import contextlib
import os
from concurrent.futures import ThreadPoolExecutor

import psycopg
from links import Linked
from rig import run


def read_until_sent_away(db: psycopg.Connection) -> None:
    with contextlib.suppress(psycopg.OperationalError):
        for _ in range(40):
            db.execute("SELECT count(*) FROM rx")
        raise AssertionError("the projection kept its readers")


def check() -> list[str]:
    with Linked(3, 3) as c, c.connect() as near, ThreadPoolExecutor(6) as pool:
        near.execute("CREATE TABLE rx (id INT PRIMARY KEY, dose INT)")
        near.execute("INSERT INTO rx VALUES (1, 10)")
        patient = "-c daybook.wait_limit=30s"
        db, *readers = (c.connect("proj2", options=patient) for _ in range(7))
        db.execute("BEGIN")
        db.execute("UPDATE rx SET dose = dose * 2 WHERE id = 1")
        for log in c.logs:
            c.links[log, "proj2"].delay = 0.6
        list(pool.map(read_until_sent_away, readers if os.environ.get("CONTROL") != "1" else ()))
        near.execute("UPDATE rx SET dose = 21 WHERE id = 1")
        [(changed,)] = near.execute("SELECT _position FROM rx")
        try:
            db.execute(f"SELECT dose FROM rx AS OF POSITION {changed}")
            db.execute("COMMIT")
        except psycopg.DatabaseError as error:
            return [f"the transaction got {error.sqlstate}: {error}"]
        doses = near.execute("SELECT dose FROM rx").fetchall()
        return [f"the doses are {doses}"] * (doses != [(42,)])


run(check)
