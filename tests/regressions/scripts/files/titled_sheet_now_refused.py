"""Ordinary spreadsheets with a title, which 0.5.0 loaded rightly, are now refused.

Steps: import a sheet with two padded lines of title into a table whose other columns are NOT NULL, so no title can be a row.
Expected: both rows, as 0.5.0 gives.
Got: '"Refills" could be a title, or a row of data above the header'.
CONTROL=1 has one line of title instead of two.
"""

import os

from rig import Cluster, daybook, run

SECOND = "" if os.environ.get("CONTROL") == "1" else "North branch,,\n"
SHEET = f"Refills,,\n{SECOND}drug,qty,day\naspirin,3,2024-01-31\nwarfarin,4,2024-02-01\n"


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        db.execute("CREATE TABLE refills (drug TEXT, qty INT NOT NULL, day DATE NOT NULL)")
        file = c.scratch / "refills.csv"
        file.write_text(SHEET)
        done = daybook("import", "--url", c.url, "--table", "refills", file)
        if db.execute("SELECT count(*) FROM refills").fetchone() != (2,):
            return [f"expected 2 rows, got: {' '.join(done.stderr.split())}"]
    return []


run(check)
