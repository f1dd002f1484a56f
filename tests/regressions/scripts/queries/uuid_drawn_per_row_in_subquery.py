"""Inside a subquery that can see an outer row, a joined `gen_random_uuid()` is drawn for each row.

Steps: count the distinct values of one subquery that draws once, joined to three rows.
Expected: 1, as in PostgreSQL. Got: 3. CONTROL=1 asks the same outside any subquery.
"""

import os

from rig import Cluster, run

COUNT = "SELECT count(DISTINCT b.u) FROM rx, (SELECT gen_random_uuid() AS u) b WHERE rx.id >= "
QUERY = f"{COUNT} 1" if os.environ.get("CONTROL") == "1" else f"SELECT ({COUNT} one.id) FROM one"


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        db.execute("CREATE TABLE rx (id int PRIMARY KEY); INSERT INTO rx VALUES (1), (2), (3)")
        db.execute("CREATE TABLE one (id int); INSERT INTO one VALUES (1)")
        [(count,)] = db.execute(f"INSERT INTO one {QUERY} RETURNING id".encode())
        return [] if count == 1 else [f"one draw gave {count} values"]


run(check)
