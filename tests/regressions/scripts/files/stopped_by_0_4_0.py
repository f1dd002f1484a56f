"""Loads that 0.4.0 made or stopped, after the upgrade.

Expected: each stopped load is finished with each row once, with or without a name, and a whole one is known.
"""

from loading import copy, dump, load
from rig import Cluster, run
from stored import Stored

ROWS = ["1", "2", "3", "4", "5", "6"]
FORMS = [(kind, how) for kind in ("file", "dump") for how in ("plain", "named", "whole")]


def send(c: Cluster, table: str, rows: list[str], *flags: str) -> str:
    """Gives the error, if there is one."""
    if table.startswith("dump"):
        text = dump(copy(f"{table} (n)", rows))
    else:
        text, flags = "\n".join(["n", *rows, ""]), ("--table", table, *flags)
    return load(c, text, "--part-rows", 2, *flags).stderr


def make(c: Cluster) -> None:
    for kind, how in FORMS:
        c.connect().execute(f"CREATE TABLE {kind}_{how} (n int CHECK (n > 0))")
        rows = ROWS if how == "whole" else [*ROWS[:4], "-5", "6"]
        assert ("The first 4" in send(c, f"{kind}_{how}", rows)) == (how != "whole")


def check() -> list[str]:
    wrong = []
    with Stored("0.4.0", make) as c, c.connect() as db:
        for kind, how in FORMS:
            table = f"{kind}_{how}"
            for _ in range(2):
                said = send(c, table, ROWS, *([] if how == "plain" else ["--append", table]))
                found = [str(n) for (n,) in db.execute(f"SELECT n FROM {table} ORDER BY n")]
                is_told = "was loaded into" in said if how == "whole" else not said
                if found != ROWS or not is_told:
                    wrong.append(f"{table}: {found} after {said!r}")
    return wrong


run(check)
