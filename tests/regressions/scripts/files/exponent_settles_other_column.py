"""A number with an exponent now settles other columns' decimal mark, so `1,250` loads as 1250 (P136).

In `1.234E-05` the point is the decimal mark in any file, also beside `12,5`. So it proves nothing.
Steps: import a file of semicolons, with such a value beside a dose of `1,250`.
Expected: a refusal, as 0.5.0 gives, or 1.250.
Got: exit 0, and a dose of 1250.
CONTROL=1 adds a row with a dose of `12,5`. The same first row then loads as 1.250.
"""

import os
from decimal import Decimal

from rig import Cluster, daybook, run

MORE = "2;1.234E-05;12,5\n" if os.environ.get("CONTROL") == "1" else ""


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        db.execute("CREATE TABLE assays (id int, level float8, dose numeric)")
        file = c.scratch / "assays.csv"
        file.write_text("id;level;dose\n1;1.234E-05;1,250\n" + MORE)
        done = daybook("import", "--url", c.url, "--table", "assays", file)
        assert not (MORE and done.returncode), done.stderr
        row = db.execute("SELECT dose FROM assays WHERE id = 1").fetchone()
    return [] if row in (None, (Decimal("1.25"),)) else [f"a dose of 1,250 was saved as {row[0]}"]


run(check)
