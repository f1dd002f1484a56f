"""A read that builds ALTER ROLE from separate words, with doubled quotes, is recorded with its password (P83).

CONTROL=1 uses quote_literal.
"""

import os
import time

from rig import Cluster, run

LAST = (
    "quote_literal('hunter2')" if os.environ.get("CONTROL") == "1" else "'''' || 'hunter2' || ''''"
)


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        db.execute(f"SELECT concat_ws(' ', 'ALTER', 'ROLE', 'ana', 'PASSWORD', {LAST})")
        db.execute(f"SELECT 'ALTER ' || 'ROLE ana ' || 'PASSWORD' || ' ' || {LAST}")
        time.sleep(2)  # Earlier releases commit their records later.
        records = db.execute("SELECT statement FROM daybook.reads").fetchall()
        return [f"recorded: {record}" for record in records if "hunter" in str(record)]


run(check)
