"""A file with no header has text and a truth value, a time or a NULL in its first row.

Expected: `--create` refuses it, and with `--columns` loads both rows. CONTROL=1 gives the names at once.
"""

import os

from loading import load
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"
FILES = ["ann,true\nbo,false\n", "ann,08:30\nbo,09:00\n", "ann,\\N\nbo,x\n"]


def check() -> list[str]:
    wrong = []
    with Cluster() as c, c.connect() as db:
        for n, text in enumerate(FILES):
            flags = ["--table", f"t{n}", "--create"]
            if not CONTROL and "--columns" not in load(c, text, *flags).stderr:
                wrong.append(f"{text!r}: the first row became the names")
                continue
            load(c, text, *flags, "--columns", "who,what").check_returncode()
            assert db.execute(f"SELECT who FROM t{n}").fetchall() == [("ann",), ("bo",)]
    return wrong


run(check)
