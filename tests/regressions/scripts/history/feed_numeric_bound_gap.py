"""A backlog taken in parts as the manual says, on one connection, silently misses a table if the bound is NUMERIC.

CONTROL=1 passes the bound as an integer.
"""

import os
from decimal import Decimal

import psycopg
from rig import Cluster, run

number = int if os.environ.get("CONTROL") == "1" else Decimal


def gap(is_revoked_first):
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
        if is_revoked_first:
            db.execute("REVOKE SELECT ON t FROM f")
        f = c.connect(user="f", password="pw")
        sql = "SELECT position, table_name FROM daybook.changes(%s) WHERE position <= %s"
        try:
            got = f.execute(sql, (start, number(middle))).fetchall()
        except psycopg.errors.InsufficientPrivilege:
            assert is_revoked_first, "the role had lost nothing"
            got, middle = [], start  # A refusal keeps the follower's place.
        db.execute("GRANT SELECT ON t TO f")
        end = pos()
        try:
            got += f.execute(sql, (middle, number(end))).fetchall()
        except psycopg.errors.ObjectNotInPrerequisiteState:
            assert is_revoked_first and middle != start, "nothing was missed"
            return []
        whole = f.execute(sql, (start, end)).fetchall()
        return [] if got == whole else [f"got {got}, the feed has {whole}"]


def late_grant(is_granted_first):
    """The first part passes no grant, so it is answered, and the second must be refused."""
    with Cluster() as c, c.connect() as db:
        pos = lambda: int(db.info.parameter_status("daybook.position"))
        db.execute("CREATE TABLE t (k int PRIMARY KEY); CREATE ROLE f LOGIN PASSWORD 'pw'")
        start = pos()
        db.execute("INSERT INTO t VALUES (1)")
        middle = pos()
        db.execute("INSERT INTO t VALUES (2)")
        end = pos()
        grant, revoke = "GRANT SELECT ON t TO f", "REVOKE SELECT ON t FROM f"
        if is_granted_first:
            db.execute(grant)
        f = c.connect(user="f", password="pw")
        sql = "SELECT new ->> 'k' FROM daybook.changes(%s) WHERE position <= %s"
        assert f.execute(sql, (start, number(middle))).fetchall() == [("1",)] * is_granted_first
        db.execute(revoke if is_granted_first else grant)
        try:
            return [f"the second part gave {f.execute(sql, (middle, number(end))).fetchall()}"]
        except psycopg.Error as error:
            return (
                [] if error.sqlstate == ("42501" if is_granted_first else "55000") else [str(error)]
            )


run(lambda: gap(True) + gap(False) + late_grant(True) + late_grant(False))
