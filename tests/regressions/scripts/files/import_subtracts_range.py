"""`import` still saves a range as an interval that nobody means, if each end has its own unit.

Expected: a refusal, as for `7-10 days`. Got: exit 0, and `30 min - 1 hour` is -00:30:00.

CONTROL=1 imports `7-10 days`.
"""

import os

from rig import Cluster, daybook, run

TEXTS = ["30 min - 1 hour", "2 weeks - 1 month", "12 hours - 2 days", "6 months-1 year", "30min-1h"]


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        db.execute("CREATE TABLE courses (written TEXT, length INTERVAL)")
        file = c.scratch / "courses.csv"
        for text in ["7-10 days"] if os.environ.get("CONTROL") == "1" else TEXTS:
            file.write_text(f"written,length\n{text},{text}\n")
            daybook("import", "--config", c.config, "--table", "courses", file)
        return [
            f"{a} was saved as {b}"
            for a, b in db.execute("SELECT written, length::text FROM courses")
        ]


run(check)
