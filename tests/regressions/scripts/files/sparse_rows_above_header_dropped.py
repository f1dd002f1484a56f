"""`import` still drops rows above the header, if each has one word and otherwise NULLs (P136).

files.md refuses a row above the header that "has values like theirs", and "two of equal width".
Steps: import a file that `sort` has ordered, header and all.
Expected: a refusal, or all four rows.
Got: exit 0 and two rows. `ana,` and `cy,` were taken for a title, though `tom,` below was loaded.
CONTROL=1 keeps the header first.
"""

import os

from rig import Cluster, daybook, run

CONTROL = os.environ.get("CONTROL") == "1"
LINES = ["name,allergy\n", "ana,\n", "cy,\n", "tom,\n", "zoe,penicillin\n"]


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        db.execute("CREATE TABLE patients (name text PRIMARY KEY, allergy text)")
        file = c.scratch / "patients.csv"
        file.write_text("".join(LINES if CONTROL else sorted(LINES)))
        done = daybook("import", "--url", c.url, "--table", "patients", file)
        rows = db.execute("SELECT * FROM patients").fetchall()
        if len(rows) != (0 if done.returncode and not CONTROL else 4):
            return [f"import exited with {done.returncode}, and of 4 rows loaded {rows}"]
    return []


run(check)
