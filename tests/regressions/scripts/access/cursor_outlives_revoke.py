"""After REVOKE has returned, the role's open cursor goes on to read the whole table.

Steps: a clerk declares a cursor over 400,000 rows, in a transaction or WITH HOLD, and fetches one. The query stops,
since nobody is reading. An administrator revokes the clerk's SELECT. When that has returned, the clerk fetches the rest.

Expected (P79): "Once REVOKE returns, no projection answers that role, even in an open transaction."
Got: all the other 399,999 rows, although a new query gets 42501.

CONTROL=1 has the clerk open the cursor only after the REVOKE.
"""

import os
import time

import psycopg
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"


def check() -> list[str]:
    wrong = []
    with Cluster(projections=2) as c, c.connect() as admin:
        admin.execute(
            "CREATE TABLE rx (id INT PRIMARY KEY, patient TEXT); CREATE ROLE clerk LOGIN PASSWORD 'pw'"
        )
        admin.execute("INSERT INTO rx SELECT n, md5(n::text) FROM generate_series(1, 400000) n")
        for declare in ("BEGIN; DECLARE c CURSOR FOR", "DECLARE c CURSOR WITH HOLD FOR"):
            admin.execute("GRANT SELECT ON rx TO clerk")
            clerk, opening = (
                c.connect("proj2", user="clerk", password="pw"),
                f"{declare} SELECT * FROM rx".encode(),
            )
            if not CONTROL:
                clerk.execute(opening)
                clerk.execute("FETCH 1 c")
                time.sleep(1)
            admin.execute("REVOKE SELECT ON rx FROM clerk")
            try:
                if CONTROL:
                    clerk.execute(opening)
                rows = clerk.execute("FETCH ALL c").fetchall()
            except psycopg.Error:
                continue
            wrong.append(f"{declare} ...: {len(rows)} rows were fetched after REVOKE had returned")
    return wrong


run(check)
