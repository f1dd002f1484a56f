"""A try reads a counter, handles an error and loses its connection. The counter moves, and a parent row is acknowledged, which the retry needs.
Expected: the id is closed, and the next one commits, once. CONTROL=1 leaves out the first try.
"""

from contextlib import suppress

import psycopg
from rig import Cluster, run
from tries import Db, Request, by_psycopg


def work(db: Db) -> None:
    db.execute("SELECT n FROM tally")
    with suppress(psycopg.errors.UniqueViolation), db.transaction():
        db.execute("INSERT INTO tags VALUES (1)")


def visit(db: Db) -> None:
    work(db)
    db.execute("INSERT INTO visits VALUES (5)")


def check() -> list[str]:
    with Cluster() as c, c.connect() as other:
        other.execute("CREATE TABLE tags (k INT PRIMARY KEY); INSERT INTO tags VALUES (1)")
        other.execute("CREATE TABLE tally (n INT); INSERT INTO tally VALUES (0)")
        other.execute("CREATE TABLE patients (k INT PRIMARY KEY)")
        other.execute("CREATE TABLE visits (k INT REFERENCES patients)")
        request = Request(c, by_psycopg(c, work), "SELECT k FROM visits")
        request.leave_unfinished()
        other.execute("INSERT INTO patients VALUES (5)")
        other.execute("UPDATE tally SET n = 1")
        request.send = by_psycopg(c, visit)
        return request.finish([(5,)])


run(check)
