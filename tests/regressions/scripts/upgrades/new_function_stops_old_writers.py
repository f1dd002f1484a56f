"""During an upgrade, a definition is stored that the projections of 0.4.0 cannot read.

Steps: one of two projections is upgraded from 0.4.0. There, each function that 0.4.0 lacks is put
in a view, a default and a check.
Expected: each is refused, or works on 0.4.0 too. A statement can call the function itself.
CONTROL=1 uses a function that 0.4.0 has.
"""

import os

import psycopg
import rig
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"
CALLS = [
    "daybook.table_is_empty('t')",
    "daybook.load_is_known('t', '')",
    "daybook.load_is_unfinished('t')",
    "daybook.load_name_is_taken('a')",
    "daybook.load_receipt('')",
    "daybook.horizon()",
]
#: How to store a call, and a statement that then needs it.
USES = [
    ("CREATE VIEW {name} AS SELECT {call} AS x", "SELECT * FROM {name}"),
    (
        "CREATE TABLE {name} (a INT, b BOOL DEFAULT ({call} IS NULL))",
        "INSERT INTO {name} VALUES (1)",
    ),
    (
        "CREATE TABLE {name} (a INT CHECK (a > 0 OR {call} IS NULL))",
        "INSERT INTO {name} VALUES (1)",
    ),
]


def check() -> list[str]:
    this_build, rig.DAYBOOK = rig.DAYBOOK, os.environ["DAYBOOK_FOURTH"]
    with Cluster(projections=2) as c:
        rig.DAYBOOK = this_build
        c.stop("proj1")
        c.start("proj1")
        c.settle()
        new, old, wrong = c.connect(), c.connect("proj2"), []
        new.execute("CREATE TABLE t (id INT PRIMARY KEY)")
        for number, call in enumerate(["daybook.cluster_version()"] if CONTROL else CALLS):
            new.execute(f"SELECT {call}")
            for place, use in enumerate(USES):
                store, need = (it.format(name=f"r{number}_{place}", call=call) for it in use)
                try:
                    new.execute(store)
                except psycopg.errors.FeatureNotSupported:
                    assert not CONTROL
                    continue
                try:
                    old.execute(need)
                except psycopg.Error as error:
                    wrong.append(f"after {store}, 0.4.0 says: {error}")
        return wrong


run(check)
