"""W182 again (P110): a dump is still taken for one that 0.5.0 loaded or stopped, though its `SET`s differ.

0.5.0 gets each dump for the north. After the upgrade, the like is loaded for the south.
- stopped: it turns on row security, and 0.5.0 stopped at its first row.
- longer: it turns on row security, and the south's has one more statement.
- rows: it has only rows, whose default reads a setting.
Expected: the south's is loaded whole, or refused.
Got: exit 0. The south's table has no row security, or its rows are missing. CONTROL=1 has today's build load both.
"""

import os

from loading import copy, dump, load
from rig import Cluster, run
from stored import THIS_BUILD, Stored

CONTROL = os.environ.get("CONTROL") == "1"

SECURE = "SET search_path = {};\nALTER TABLE {} ENABLE ROW LEVEL SECURITY;\n"
IS_ON = "SELECT relrowsecurity FROM pg_class WHERE oid = 'south.{}'::regclass"
ROWS = "SET app.shop = '{}';\n" + copy("stock (drug)", ["aspirin"])
CASES = {
    "stopped": (
        SECURE.format("north", "rx") + "COPY rx (id) FROM stdin;\nbad\n\\.\n",
        SECURE.format("south", "rx") + "COPY rx (id) FROM stdin;\n7\n\\.\n",
        IS_ON.format("rx"),
    ),
    "longer": (
        SECURE.format("north", "fills"),
        SECURE.format("south", "fills") + "GRANT SELECT ON fills TO clerk;\n",
        IS_ON.format("fills"),
    ),
    "rows": (
        ROWS.format("north"),
        ROWS.format("south"),
        "SELECT count(*) = 1 FROM stock WHERE shop = 'south'",
    ),
}


def make(c: Cluster) -> None:
    with c.connect() as db:
        db.execute("CREATE ROLE clerk")
        db.execute("CREATE TABLE stock (drug text, shop text DEFAULT current_setting('app.shop'))")
        for shop in "north", "south":
            db.execute(f"CREATE SCHEMA {shop}")
            db.execute(f"CREATE TABLE {shop}.rx (id int); CREATE TABLE {shop}.fills (id int)")
    for name, (north, _, _) in CASES.items():
        done = load(c, dump(north))
        assert done.returncode == (name == "stopped"), done.stderr


def check() -> list[str]:
    wrong = []
    with Stored(THIS_BUILD if CONTROL else "0.5.0", make) as c, c.connect() as db:
        for name, (_, south, is_loaded) in CASES.items():
            done = load(c, dump(south))
            if done.returncode == 0 and db.execute(is_loaded).fetchone() != (True,):
                wrong.append(f"{name}: exit 0 and {done.stdout!r}, but not {is_loaded}")
    return wrong


run(check)
