"""0.3.0 or 0.4.0 stops a load. Its bad line is corrected, and the command gets `--append`, as the upgrade asks.

The loaded lines are now read otherwise, or cut into other parts.
Expected: a refusal that adds no row, and then each row once with the options that give the old parts.
CONTROL=1 gives those options at once.
"""

import os

import rig
from loading import load
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"
NEW = rig.DAYBOOK
TEXT = '"n","s"\n"1",""\n"2","y"\n"{}",\n'
AS_BEFORE = ["--part-rows", "2", "--quotes", "all"]
CASES = {"read": AS_BEFORE[:2], "cut": AS_BEFORE[2:]}


def check() -> list[str]:
    wrong = []
    for release in ("DAYBOOK_THIRD", "DAYBOOK_FOURTH"):
        rig.DAYBOOK = os.environ[release]
        with Cluster() as c:
            with c.connect() as db:
                for t in CASES:
                    db.execute(f"CREATE TABLE {t} (n int CHECK (n > 0), s text)")
                    said = load(c, TEXT.format(-3), "--table", t, "--part-rows", 2).stderr
                    assert "The first 2" in said, said
            rig.DAYBOOK = NEW
            c.stop("proj1", "log1")
            c.start("log1", "proj1")
            c.settle()
            with c.connect() as db:
                for t, flags in CASES.items():
                    steps = [(flags, 1, [1, 2])] * (not CONTROL) + [(AS_BEFORE, 0, [1, 2, 3])] * 2
                    for options, code, rows in steps:
                        done = load(c, TEXT.format(3), "--table", t, "--append", t, *options)
                        found = [n for (n,) in db.execute(f"SELECT n FROM {t} ORDER BY n")]
                        if (done.returncode, found) != (code, rows):
                            wrong.append(f"{release}, {options}: {found} after {done.stderr!r}")
    return wrong


run(check)
