"""On one connection, a follower that resumes from the last position it was shown silently misses a table's rows.

CONTROL=1 grants the table again before the first part, not between the parts.
"""

import os

from feed import take_part
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"


def check():
    bad = []
    with Cluster() as c, c.connect() as db:
        pos = lambda: int(db.info.parameter_status("daybook.position"))
        for i, how in enumerate(["limit", "bound", "exact"]):
            db.execute(
                f"CREATE TABLE a{i} (k int PRIMARY KEY); CREATE ROLE f{i} LOGIN PASSWORD 'pw'; GRANT SELECT ON a{i} TO f{i}"
            )
            start = pos()
            db.execute(f"CREATE TABLE t{i} (k int PRIMARY KEY); GRANT SELECT ON t{i} TO f{i}")
            for t, k in [("t", 1), ("a", 1), ("t", 2)]:
                db.execute(f"INSERT INTO {t}{i} VALUES ({k})")
            end = pos()
            db.execute(f"INSERT INTO a{i} VALUES (2)")
            db.execute(f"REVOKE SELECT ON t{i} FROM f{i}")
            grant = f"GRANT SELECT ON t{i} TO f{i}"
            if CONTROL:
                db.execute(grant)
            f = c.connect(user=f"f{i}", password="pw")
            q = "SELECT position, table_name FROM daybook.changes(%d) "
            bound = "ORDER BY position LIMIT 1" if how == "limit" else f"WHERE position <= {end}"
            got = take_part(db, f, q % start + bound)
            db.execute(grant)
            got += take_part(db, f, q % (end if how == "exact" else got[-1][0]))
            whole = db.execute(q % start).fetchall()
            assert len(whole) == 4, whole
            if got != whole:
                bad.append(f"{how}: got {got}, the feed has {whole}")
    return bad


run(check)
