"""P110: a dump is taken for one that 0.5.0 loaded, if the two differ only in a `SET`.

0.5.0 loads a dump that turns on row security in one schema. After the upgrade, the same is loaded for another.
Expected: the second table has row security, or the dump is refused.
Got: exit 0, and no row security. CONTROL=1 has today's build load both.
"""

import os

from loading import dump, load
from rig import Cluster, run
from stored import THIS_BUILD, Stored

CONTROL = os.environ.get("CONTROL") == "1"

TEXT = dump("SET search_path = {};\nALTER TABLE rx ENABLE ROW LEVEL SECURITY;\n")
IS_ON = "SELECT relrowsecurity FROM pg_class WHERE oid = 'south.rx'::regclass"


def make(c: Cluster) -> None:
    with c.connect() as db:
        for shop in "north", "south":
            db.execute(f"CREATE SCHEMA {shop}; CREATE TABLE {shop}.rx (id int)")
    assert load(c, TEXT.format("north")).returncode == 0


def check() -> list[str]:
    with Stored(THIS_BUILD if CONTROL else "0.5.0", make) as c:
        done = load(c, TEXT.format("south"))
        with c.connect() as db:
            if done.returncode == 0 and db.execute(IS_ON).fetchone() != (True,):
                assert load(c, TEXT.format("south"), "--again", "south").returncode == 0
                assert db.execute(IS_ON).fetchone() == (True,)
                return ["south.rx had no row security after exit 0, until --again"]
    return []


run(check)
