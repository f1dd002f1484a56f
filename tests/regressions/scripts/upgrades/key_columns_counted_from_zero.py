"""The columns of a key are counted from 0, for JDBC and in a view that 0.4.0 stored (P42, P114).

Steps: store views of `pg_index.indkey` with it, and upgrade.
Expected: they keep their rows, and so does the query behind JDBC's `KEY_SEQ`. A new `generate_subscripts` counts from 0.

"""

from rig import Cluster, run
from stored import Stored

KEY = "FROM pg_index WHERE indrelid = 't'::regclass"
SUBSCRIPTS = f"SELECT generate_subscripts(indkey, 1) AS n {KEY}"
PLACES = f"SELECT (information_schema._pg_expandarray(indkey)).n AS n {KEY}"


def make(c: Cluster) -> None:
    c.connect().execute(f"""CREATE TABLE t (a int, b int, PRIMARY KEY (a, b));
        CREATE VIEW subscripts AS {SUBSCRIPTS}; CREATE VIEW places AS {PLACES}""")


def check() -> list[str]:
    with Stored("0.4.0", make) as c:
        c.connect().execute(f"CREATE VIEW later AS {SUBSCRIPTS}")
        firsts = {"SELECT * FROM subscripts": 1, "SELECT * FROM places": 1, PLACES: 1}
        firsts |= {SUBSCRIPTS: 0, "SELECT * FROM later": 0}
        db = c.connect()
        return [
            f"{sql} gives {rows}, and should count from {first}"
            for sql, first in firsts.items()
            if (rows := db.execute(sql).fetchall()) != [(first,), (first + 1,)]
        ]


run(check)
