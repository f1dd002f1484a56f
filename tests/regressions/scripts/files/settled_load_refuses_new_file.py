"""A load stops and is settled. Then an unrelated file is imported. Expected: it needs only `--append`.

  emptied: the table is emptied, and an earlier file is loaded into it again
  swapped: the corrected file goes into a new, empty table, which takes the name
CONTROL=1 leaves out the load that stops. CASE picks some.
"""

import os

from loading import appends_once, load
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"


def check() -> list[str]:
    wrong = []
    with Cluster() as c, c.connect() as db:

        def text(rows: range) -> str:
            return "n,drug\n" + "".join(f"{n},drug {n}\n" for n in rows)

        def csv(table: str, rows: range, *flags: str) -> str:
            """Gives the error, if there is one."""
            return load(c, text(rows), "--table", table, "--part-rows", 10, *flags).stderr

        for case in os.environ.get("CASE", "emptied swapped").split():
            db.execute(f"CREATE TABLE {case} (n int CHECK (n <> 55), drug text)")
            assert not csv(case, range(1000, 1005))
            assert CONTROL or "The first 50" in csv(case, range(100), "--append", f"{case} stops")
            if case == "emptied":
                db.execute("TRUNCATE emptied")
                assert not csv(case, range(1000, 1005))
            else:
                db.execute("CREATE TABLE fresh (n int, drug text)")
                assert not csv("fresh", range(100))
                db.execute("DROP TABLE swapped; ALTER TABLE fresh RENAME TO swapped")
            wrong += appends_once(c, case, {case: 5}, text(range(2000, 2005)), "--table", case)
    return wrong


run(check)
