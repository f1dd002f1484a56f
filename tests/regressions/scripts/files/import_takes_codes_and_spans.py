"""`import` misreads two more kinds of value, and exits with 0.

(a) A column of diagnosis codes, which the command itself makes TEXT, "proves" a decimal point. So the dose `1,250` in a file
    with semicolons is saved as 1250. Without the codes the file is refused, with a request for --decimal.
(b) The delivery window `2024-01-31 14:00-16:00` is read as an instant with the offset -16:00, which no zone has and SQL
    refuses. It is saved as 06:00 on 1 February.
Expected: refused, or kept as text (files.md: "Where the file can be read two ways, it stops").

CONTROL=1 puts a letter before each code, and "to" in each window.
"""

import os

from rig import Cluster, daybook, run

CONTROL = os.environ.get("CONTROL") == "1"
LETTER, DASH = ("G", " to ") if CONTROL else ("", "-")
CASES = [
    ("dose", f"icd;v\n{LETTER}345.1;1,250\n{LETTER}345.10;2,500\n", ("1.250", "1,250")),
    (
        "slot",
        f"id,v\n1,2024-01-31 14:00{DASH}16:00\n2,2024-01-31 16:00{DASH}18:00\n",
        (f"2024-01-31 14:00{DASH}16:00",),
    ),
]


def check() -> list[str]:
    wrong = []
    with Cluster() as c, c.connect() as db:
        for table, text, right in CASES:
            file = c.scratch / f"{table}.csv"
            file.write_text(text)
            loaded = daybook("import", "--config", c.config, "--table", table, "--create", file)
            if loaded.returncode == 1 and 'column "v"' in loaded.stderr:
                continue
            loaded.check_returncode()
            saved = db.execute(f"SELECT v::text FROM {table}").fetchall()[0][0]
            if saved not in right:
                wrong.append(f"{table}: {text.splitlines()[1]!r} was saved with v = {saved}")
    return wrong


run(check)
