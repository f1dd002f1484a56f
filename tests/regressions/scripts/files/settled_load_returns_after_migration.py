"""A load stops, its corrected file goes into a new table that takes the name, and other files load.
Later the table is migrated by copying. Expected: a new file needs only `--append`.
CONTROL=1 has no stop.
"""

import os

from loading import appends_once, load
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:

        def csv(table: str, *rows: int) -> int:
            text = "n\n" + "".join(f"{n}\n" for n in rows)
            return load(c, text, "--table", table, "--part-rows", 2).returncode

        swap = "DROP TABLE t; ALTER TABLE fresh RENAME TO t"
        db.execute("CREATE TABLE t (n int CHECK (n > 0)); CREATE TABLE fresh (n int)")
        assert CONTROL or csv("t", 1, 2, 3, 4, -5) == 1
        assert csv("fresh", 1, 2, 3, 4, 5) == 0
        db.execute(swap)
        wrong = appends_once(c, "sixties", {"t": 2}, "n\n60\n61\n", "--table", "t")
        db.execute(f"CREATE TABLE fresh (n bigint); INSERT INTO fresh SELECT * FROM t; {swap}")
        return wrong + appends_once(c, "seventies", {"t": 2}, "n\n70\n71\n", "--table", "t")


run(check)
