"""A backlog taken in parts as the manual says, on one connection, silently misses a table if the bound is NUMERIC.

Expected: a part is refused exactly while its table is not granted, and the parts add up to a superuser's feed.
CONTROL=1 passes the bound as an integer.
"""

import contextlib
import itertools
import os
from decimal import Decimal

import psycopg
from rig import Cluster, run

number = int if os.environ.get("CONTROL") == "1" else Decimal


def follow(is_granted_for: tuple[bool, bool]) -> list[str]:
    with Cluster() as c, c.connect() as db:
        db.execute("CREATE TABLE a (k int PRIMARY KEY); CREATE ROLE f LOGIN PASSWORD 'pw'")
        db.execute("CREATE TABLE t (k int PRIMARY KEY); GRANT SELECT ON a, t TO f")
        ends = [0]
        for k in (1, 2):
            db.execute(f"INSERT INTO t VALUES ({k}); INSERT INTO a VALUES ({k})")
            ends.append(int(db.info.parameter_status("daybook.position") or 0))
        f, got = c.connect(user="f", password="pw"), []
        sql = "SELECT position, table_name, new FROM daybook.changes(%s) WHERE position <= %s"
        for (start, end), is_granted in zip(itertools.pairwise(ends), is_granted_for):
            if not is_granted:
                db.execute("REVOKE SELECT ON t FROM f")
                with contextlib.suppress(psycopg.errors.InsufficientPrivilege):
                    return [f"with no grant: {f.execute(sql, (start, number(end))).fetchall()}"]
                db.execute("GRANT SELECT ON t TO f")
            got += f.execute(sql, (start, number(end))).fetchall()
        whole = db.execute(sql, (0, ends[-1])).fetchall()
        assert len(whole) == 4, whole
        return [] if got == whole else [f"got {got}, the feed has {whole}"]


run(lambda: follow((True, True)) + follow((True, False)) + follow((False, True)))
