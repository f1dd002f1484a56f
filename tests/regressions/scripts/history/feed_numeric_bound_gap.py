"""A backlog taken in parts as the manual says, on one connection, silently misses a table if the bound is NUMERIC.

CONTROL=1 passes the bound as an integer.
"""

import os
from decimal import Decimal

import psycopg
from rig import Cluster, run

number = int if os.environ.get("CONTROL") == "1" else Decimal


def check():
    with Cluster() as c, c.connect() as db:
        pos = lambda: int(db.info.parameter_status("daybook.position"))
        db.execute(
            "CREATE TABLE a (k int PRIMARY KEY); CREATE ROLE f LOGIN PASSWORD 'pw'; GRANT SELECT ON a TO f"
        )
        start = pos()
        db.execute("CREATE TABLE t (k int PRIMARY KEY); GRANT SELECT ON t TO f")
        db.execute("INSERT INTO t VALUES (1); INSERT INTO a VALUES (1)")
        middle = pos()
        db.execute("INSERT INTO t VALUES (2)")
        db.execute("REVOKE SELECT ON t FROM f")
        f = c.connect(user="f", password="pw")
        sql = "SELECT position, table_name FROM daybook.changes(%s) WHERE position <= %s"
        try:
            got = f.execute(sql, (start, number(middle))).fetchall()
        except psycopg.errors.InsufficientPrivilege:
            got, middle = [], start  # A refusal keeps the follower's place.
        db.execute("GRANT SELECT ON t TO f")
        end = pos()
        try:
            got += f.execute(sql, (middle, number(end))).fetchall()
        except psycopg.errors.ObjectNotInPrerequisiteState:
            assert middle != start, "nothing was missed"
            return []
        whole = f.execute(sql, (start, end)).fetchall()
        return [] if got == whole else [f"got {got}, the feed has {whole}"]


run(check)
