"""0.3.0 or 0.4.0 stops a load. Its bad line is corrected, and the command gets `--append`, as the upgrade asks.

The loaded lines are now read otherwise, or cut into other parts.
Expected: a refusal that adds no row, and then each row once with the options that give the old parts.
CONTROL=1 gives those options at once.
"""

import os

from loading import load
from rig import Cluster, run
from stored import Stored

CONTROL = os.environ.get("CONTROL") == "1"
TEXT = '"n","s"\n"1",""\n"2","y"\n"{}",\n'
AS_BEFORE = ["--part-rows", "2", "--quotes", "all"]
CASES = {"read": AS_BEFORE[:2], "cut": AS_BEFORE[2:]}


def make(c: Cluster) -> None:
    with c.connect() as db:
        for t in CASES:
            db.execute(f"CREATE TABLE {t} (n int CHECK (n > 0), s text)")
            said = load(c, TEXT.format(-3), "--table", t, "--part-rows", 2).stderr
            assert "The first 2" in said, said


def check() -> list[str]:
    wrong = []
    for release in ("0.3.0", "0.4.0"):
        with Stored(release, make) as c, c.connect() as db:
            for t, flags in CASES.items():
                steps = [(flags, 1, [1, 2])] * (not CONTROL) + [(AS_BEFORE, 0, [1, 2, 3])] * 2
                for options, code, rows in steps:
                    done = load(c, TEXT.format(3), "--table", t, "--append", t, *options)
                    found = [n for (n,) in db.execute(f"SELECT n FROM {t} ORDER BY n")]
                    if (done.returncode, found) != (code, rows):
                        wrong.append(f"{release}, {options}: {found} after {done.stderr!r}")
    return wrong


run(check)
