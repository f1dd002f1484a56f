"""P110: a new name beside a stopped dump needs `--again`, whichever release stopped it.

0.4.0 stops a dump. After the upgrade, its bad line and its first line are corrected, and it gets `--append`.
Expected: a refusal that adds no row. With `--again`, or in a table that 0.4.0 loaded whole, a new dump is added.
Got: exit 0, and the loaded rows twice. CONTROL=1 has today's build stop the dump.
"""

import os

from loading import copy, dump, load
from rig import Cluster, run
from stored import THIS_BUILD, Stored

CONTROL = os.environ.get("CONTROL") == "1"


def text(table: str, *rows: str) -> str:
    return dump(copy(f"{table} (n, s)", list(rows)))


def make(c: Cluster) -> None:
    with c.connect() as db:
        for t, last, code in ("stopped", -3, 1), ("whole", 3, 0):
            db.execute(f"CREATE TABLE {t} (n int CHECK (n > 0), s text)")
            done = load(c, text(t, "1\tx", "2\ty", f"{last}\tz"), "--part-rows", 1)
            assert done.returncode == code, done.stderr


def check() -> list[str]:
    wrong = []
    with Stored(THIS_BUILD if CONTROL else "0.4.0", make) as c:
        steps = [
            ("stopped", ["1\tw", "2\ty", "3\tz"], ["--append", "a"], [1, 2]),
            ("stopped", ["4\tv"], ["--append", "b", "--again", "b"], [1, 2, 4]),
            ("stopped", ["5\tv"], ["--append", "c"], [1, 2, 4, 5]),
            ("whole", ["4\tv"], ["--append", "d"], [1, 2, 3, 4]),
        ]
        with c.connect() as db:
            for t, lines, flags, rows in steps:
                done = load(c, text(t, *lines), *flags)
                found = [n for (n,) in db.execute(f"SELECT n FROM {t} ORDER BY n")]
                if found != rows:
                    wrong.append(f"{t}, {flags}: {found} after {done.stderr!r}")
    return wrong


run(check)
