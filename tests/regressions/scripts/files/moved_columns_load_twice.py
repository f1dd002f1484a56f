"""`import` loads every row a second time from a copy whose columns are in another order.

Expected: "a file of one part [is known] by its values", and names "match in any order" (files.md; P23). Got: exit 0, each row twice.

CONTROL=1 moves the rows, and not the columns.
"""

import os

from rig import Cluster, daybook, run

COPY = (
    "rx,drug\n2,insulin\n1,warfarin\n"
    if os.environ.get("CONTROL") == "1"
    else "drug,rx\nwarfarin,1\ninsulin,2\n"
)


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        db.execute("CREATE TABLE fills (rx INT, drug TEXT)")
        file = c.scratch / "fills.csv"
        for text in "rx,drug\n1,warfarin\n2,insulin\n", COPY:
            file.write_text(text)
            done = daybook("import", "--config", c.config, "--table", "fills", file)
        rows = db.execute("SELECT * FROM fills").fetchall()
        return [] if len(rows) == 2 else [f"exit {done.returncode}, and fills has {rows}"]


run(check)
