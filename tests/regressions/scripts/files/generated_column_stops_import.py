"""The export of a table with a generated column passes `--dry-run`, and is then refused with no option named (P135).

Expected: both runs name an option, and with it the file imports as the same rows.

CONTROL=1 has a plain column.
"""

import os
import re

from rig import Cluster, daybook, run

TOTAL = "DEFAULT 6" if os.environ.get("CONTROL") == "1" else "GENERATED ALWAYS AS (n * 2) STORED"


def check() -> list[str]:
    with Cluster() as c:
        db, file = c.connect(), c.scratch / "fills.csv"
        for table in ("fills", "copied"):
            db.execute(f"CREATE TABLE {table} (id int PRIMARY KEY, total int {TOTAL}, n int)")
        db.execute("INSERT INTO fills (id, n) VALUES (1, 3)")
        daybook("export", "--url", c.url, "--table", "fills", "--output", file).check_returncode()
        command = ("import", "--url", c.url, "--table", "copied", file)
        named = re.findall(r"(--ignore) (\d+)", daybook(*command, "--dry-run").stderr)
        said = daybook(*command, *(word for option in named for word in option)).stderr
        rows = db.execute("SELECT * FROM copied").fetchall()
        return [] if rows == [(1, 6, 3)] else [f"with {named}, the copy has {rows}: {said!r}"]


run(check)
