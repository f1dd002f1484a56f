"""The fixed text leaks its password again if its slots are numbered, or if its quotes come from `chr(39)`.

Each joins text, and has the word and the start of an ALTER of a role, so read-log.md says that it is withheld (P83).

CONTROL=1 uses `%L` and `quote_literal`.
"""

import os
import time

from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"
TEXTS = [
    (
        "SELECT format('%1$s %2$I WITH %3$s %4$L', 'ALTER ROLE', 'ana', 'PASSWORD', 'hunter1')",
        "SELECT format('%s %I WITH %s %L', 'ALTER ROLE', 'ana', 'PASSWORD', 'hunter1')",
    ),
    (
        "SELECT 'ALTER ROLE' || ' ana PASSWORD' || ' ' || chr(39) || 'hunter2' || chr(39)",
        "SELECT 'ALTER ROLE' || ' ana PASSWORD' || ' ' || quote_literal('hunter2')",
    ),
]


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        for pair in TEXTS:
            db.execute(pair[CONTROL])
        time.sleep(2)  # Earlier releases commit their records later.
        records = db.execute("SELECT statement FROM daybook.reads").fetchall()
        return [f"recorded: {record}" for record in records if "hunter" in str(record)]


run(check)
