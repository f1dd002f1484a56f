"""P110: a new name beside a stopped load needs `--again`, whichever release stopped it.

0.4.0 stops a load. After the upgrade, the file's bad line and its first line are corrected, and it gets `--append`.
Expected: a refusal that adds no row. With `--again`, or in a table that 0.4.0 loaded whole, a new file is added.
Got: exit 0, and the loaded rows twice. CONTROL=1 has today's build stop the load.
"""

import os

from loading import load
from rig import Cluster, run
from stored import THIS_BUILD, Stored

CONTROL = os.environ.get("CONTROL") == "1"

TEXT = "n,s\n1,{}\n2,y\n{},z\n"


def make(c: Cluster) -> None:
    with c.connect() as db:
        for t, last, code in ("stopped", -3, 1), ("whole", 3, 0):
            db.execute(f"CREATE TABLE {t} (n int CHECK (n > 0), s text)")
            done = load(c, TEXT.format("x", last), "--table", t, "--part-rows", 2)
            assert done.returncode == code, done.stderr


def check() -> list[str]:
    wrong = []
    with Stored(THIS_BUILD if CONTROL else "0.4.0", make) as c:
        steps = [
            ("stopped", TEXT.format("w", 3), ["--append", "a"], [1, 2]),
            ("stopped", "n,s\n4,v\n", ["--append", "b", "--again", "b"], [1, 2, 4]),
            ("stopped", "n,s\n5,v\n", ["--append", "c"], [1, 2, 4, 5]),
            ("whole", "n,s\n4,v\n", ["--append", "d"], [1, 2, 3, 4]),
        ]
        with c.connect() as db:
            for t, text, flags, rows in steps:
                done = load(c, text, "--table", t, *flags)
                found = [n for (n,) in db.execute(f"SELECT n FROM {t} ORDER BY n")]
                if found != rows:
                    wrong.append(f"{t}, {flags}: {found} after {done.stderr!r}")
    return wrong


run(check)
