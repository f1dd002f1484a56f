"""Loads that 0.4.0 made or stopped, during and after a rolling upgrade.

Expected: a projection of 0.4.0 refuses the new command in words, before it writes. Through an upgraded one, each stopped
load is finished with each row once, with or without a name, and a whole one is known. That holds before the cluster's
version has risen too. DAYBOOK_FOURTH names the binary of 0.4.0.
"""

import os

import rig
from loading import copy, dump, load
from rig import Cluster, run

NEW, OLD = rig.DAYBOOK, os.environ["DAYBOOK_FOURTH"]
ROWS = ["1", "2", "3", "4", "5", "6"]
FORMS = [(kind, how) for kind in ("file", "dump") for how in ("plain", "named", "whole")]


def check() -> list[str]:
    wrong = []
    rig.DAYBOOK = OLD
    with Cluster(projections=2) as c, c.connect("proj2") as db:

        def send(table: str, rows: list[str], *flags: str, through: str) -> str:
            """Gives the error, if there is one."""
            url = f"postgresql://{c.url.split('//')[1].split('@')[0]}@127.0.0.1:{c.ports[through]}/daybook"
            if table.startswith("dump"):
                text = dump(copy(f"{table} (n)", rows))
            else:
                text, flags = "\n".join(["n", *rows, ""]), ("--table", table, *flags)
            return load(c, text, "--part-rows", 2, *flags, url=url).stderr

        for kind, how in FORMS:
            for table in (f"{kind}_{how}_during", f"{kind}_{how}_after"):
                db.execute(f"CREATE TABLE {table} (n int CHECK (n > 0))")
                rows = ROWS if how == "whole" else [*ROWS[:4], "-5", "6"]
                assert ("The first 4" in send(table, rows, through="proj1")) == (how != "whole")
        rig.DAYBOOK = NEW
        said = send("file_new", ROWS, "--create", through="proj2")
        made = db.execute("SELECT 1 FROM pg_tables WHERE tablename = 'file_new'").fetchall()
        if "Finish the upgrade" not in said or made:
            wrong.append(f"through 0.4.0: {said!r}")
        for when, nodes in (("during", ["proj1"]), ("after", ["log1", "proj2"])):
            c.stop(*nodes)
            c.start(*nodes)
            c.settle()
            with c.connect() as new:
                for kind, how in FORMS:
                    table = f"{kind}_{how}_{when}"
                    for _ in range(2):
                        flags = [] if how == "plain" else ["--append", table]
                        said = send(table, ROWS, *flags, through="proj1")
                        found = [
                            str(n) for (n,) in new.execute(f"SELECT n FROM {table} ORDER BY n")
                        ]
                        is_told = "was loaded into" in said if how == "whole" else not said
                        if found != ROWS or not is_told:
                            wrong.append(f"{table}: {found} after {said!r}")
    return wrong


run(check)
