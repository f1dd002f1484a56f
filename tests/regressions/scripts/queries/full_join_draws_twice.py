"""In a subquery that can see an outer row, an item of a FULL JOIN draws its values twice.

Steps: for each of 200 rows, join one drawn UUID fully to one row, on a condition that half of all UUIDs meet.
Expected: the UUID's row is there once each time, matched or not. Got: sometimes twice, sometimes not at all.

CONTROL=1 has a RIGHT JOIN.
"""

import os

from rig import Cluster, run

JOIN = "RIGHT JOIN" if os.environ.get("CONTROL") == "1" else "FULL JOIN"


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        db.execute("CREATE TABLE seen (times int)")
        db.execute(
            f"""INSERT INTO seen SELECT (
                  SELECT count(b.u) FROM (SELECT g AS n, true AS low) a
                  {JOIN} (SELECT gen_random_uuid() AS u) b ON a.low = (b.u::text < '8')
                ) FROM generate_series(1, 200) g""".encode()
        )
        counts = db.execute("SELECT times, count(*) FROM seen GROUP BY 1 ORDER BY 1").fetchall()
        return (
            []
            if counts == [(1, 200)]
            else [f"times that the row was there, and how often: {counts}"]
        )


run(check)
