"""A dump stops in table a, and an unrelated file stops in b. Its rows are deleted,
and a client adds a row to b. Expected: the dump goes on with `--append`, once told that the file is another.
CONTROL=1 adds no row, and needs no option.
"""

import os

from loading import copy, dump, load
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        db.execute("CREATE TABLE a (n int CHECK (n <> 0)); CREATE TABLE b (n int CHECK (n <> 0))")
        rest, parts = copy("b (n)", ["7", "8", "9"]), ("--part-rows", 2)
        assert load(c, dump(copy("a (n)", ["1", "2", "0"]) + rest), *parts).returncode == 1
        assert load(c, "n\n50\n51\n0\n", "--table", "b", *parts).returncode == 1
        db.execute("DELETE FROM b WHERE n IN (50, 51)")
        text = dump(copy("a (n)", ["1", "2", "3"]) + rest)
        if CONTROL:
            load(c, text, *parts).check_returncode()
        else:
            db.execute("INSERT INTO b VALUES (999)")
            assert "--append" in load(c, text, *parts).stderr
            assert "--again" in load(c, text, *parts, "--append", "rest").stderr
            assert db.execute("SELECT count(*) FROM a").fetchall() == [(2,)]
            for _ in range(2):
                load(c, text, *parts, "--append", "rest", "--again", "1").check_returncode()
        found = [n for (n,) in db.execute("SELECT n FROM a UNION ALL SELECT n FROM b ORDER BY 1")]
    return [f"the tables have {found}"] * (found != [1, 2, 3, 7, 8, 9] + [999] * (not CONTROL))


run(check)
