"""information_schema.key_column_usage lists the columns of CHECK constraints as key columns.

Expected: only the primary key, as in PostgreSQL and earlier releases. CONTROL=1 has no check.
"""

import os

from rig import Cluster, run

CHECK = "" if os.environ.get("CONTROL") == "1" else "CHECK (mg > 0)"


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        db.execute(f"CREATE TABLE rx (id int PRIMARY KEY, mg int {CHECK})")
        keys = db.execute(
            "SELECT constraint_name, column_name FROM information_schema.key_column_usage WHERE table_name = 'rx'"
        ).fetchall()
        return [] if keys == [("rx_pkey", "id")] else [f"the key columns of rx are {keys}"]


run(check)
