"""The columns of a key are counted from 0, for JDBC and in a view that 0.4.0 stored (P42, P114).

Needs DAYBOOK_FOURTH. Steps: store views of `pg_index.indkey` with it, and upgrade.
Expected: they keep their rows, and so does the query behind JDBC's `KEY_SEQ`. A new `generate_subscripts` counts from 0.

CONTROL=1 does not upgrade.
"""

import os

import rig
from rig import Cluster, run, wait_for

CONTROL = os.environ.get("CONTROL") == "1"
KEY = "FROM pg_index WHERE indrelid = 't'::regclass"
SUBSCRIPTS = f"SELECT generate_subscripts(indkey, 1) AS n {KEY}"
PLACES = f"SELECT (information_schema._pg_expandarray(indkey)).n AS n {KEY}"


def check() -> list[str]:
    new, rig.DAYBOOK = rig.DAYBOOK, os.environ["DAYBOOK_FOURTH"]
    with Cluster() as c:
        c.connect().execute(f"""CREATE TABLE t (a int, b int, PRIMARY KEY (a, b));
            CREATE VIEW subscripts AS {SUBSCRIPTS}; CREATE VIEW places AS {PLACES}""")
        firsts = {"SELECT * FROM subscripts": 1, "SELECT * FROM places": 1, PLACES: 1}
        if not CONTROL:
            c.stop(*c.ports)
            rig.DAYBOOK = new
            c.start(*c.ports)
            c.settle()
            version = "SELECT daybook.cluster_version()"
            wait_for("version 7", lambda: c.connect().execute(version).fetchall() == [(7,)])
            c.connect().execute(f"CREATE VIEW later AS {SUBSCRIPTS}")
            firsts |= {SUBSCRIPTS: 0, "SELECT * FROM later": 0}
        db = c.connect()
        return [
            f"{sql} gives {rows}, and should count from {first}"
            for sql, first in firsts.items()
            if (rows := db.execute(sql).fetchall()) != [(first,), (first + 1,)]
        ]


run(check)
