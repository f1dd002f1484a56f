"""P110: a dump that 0.5.0 began or finished is still known, though its settings now count.

0.5.0 loads one dump with a path and a time zone, and stops in another. Each is run again after the upgrade.
Expected: exit 0, and each row once. A dump that today's build stopped is not taken for one of
0.5.0's once it gains a time zone, but it may gain a setting that changes no value.
CONTROL=1 has today's build begin the loads.
"""

import os

from loading import copy, dump, load
from rig import Cluster, run
from stored import THIS_BUILD, Stored

CONTROL = os.environ.get("CONTROL") == "1"

ZONED = "SET search_path = public;\nSET timezone = 'Asia/Tokyo';\n"


def exit_of(c: Cluster, table: str, settings: str, last: str) -> int:
    text = dump(settings + copy(f"{table} (n)", ["1", "2", last]))
    flags = ["--append", "a"] if table == "named" else []
    return load(c, text, "--part-rows", 1, *flags).returncode


def make(c: Cluster) -> None:
    with c.connect() as db:
        for table in "whole", "stopped", "named", "bare":
            db.execute(f"CREATE TABLE {table} (n int)")
    for table, last, code in ("whole", "3", 0), ("stopped", "x", 1), ("named", "x", 1):
        assert exit_of(c, table, ZONED, last) == code


def check() -> list[str]:
    wrong = []
    with Stored(THIS_BUILD if CONTROL else "0.5.0", make) as c:
        assert exit_of(c, "bare", "", "x") == 1
        steps = [(table, ZONED, (0, 3)) for table in ("whole", "stopped", "named") * 2]
        steps += [("bare", ZONED, (1, 2)), ("bare", "SET statement_timeout = 0;\n", (0, 3))]
        with c.connect() as db:
            for table, settings, wanted in steps:
                code = exit_of(c, table, settings, "3")
                rows = db.execute(f"SELECT n FROM {table}").fetchall()
                if (code, len(rows)) != wanted:
                    wrong.append(f"{table}, under {settings!r}: exit {code}, and {rows}")
    return wrong


run(check)
