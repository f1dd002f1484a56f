"""An AS OF in a subquery silently puts the outer table in the past too.

Steps: a fill is made after position p, by someone who had no licence at p. Ask which fills are by such people.
Expected: that fill. Or 0A000, and then that fill once each table names its own position, or from a copy of the past.
Got: no row, and no notice.
CONTROL=1 asks through history().
"""

import os

import psycopg
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"

QUERY = "SELECT id FROM {} WHERE pharmacist NOT IN (SELECT id FROM {})"
BY_HISTORY = "history('licence') WHERE _position <= {0} AND (_until IS NULL OR _until > {0}) AND _op <> 'delete'"


def check() -> list[str]:
    with Cluster() as c:
        db = c.connect()
        db.execute(
            "CREATE TABLE licence (id INT PRIMARY KEY); CREATE TABLE fill (id INT PRIMARY KEY, pharmacist INT)"
        )
        db.execute("INSERT INTO licence VALUES (1)")
        then = (BY_HISTORY if CONTROL else "licence AS OF POSITION {}").format(
            db.info.parameter_status("daybook.position")
        )
        db.execute("INSERT INTO fill VALUES (9, 1), (10, 2); INSERT INTO licence VALUES (2)")
        for fills in (
            "fill",
            f"fill AS OF POSITION {db.info.parameter_status('daybook.position')}",
        ):
            try:
                got = db.execute(query := QUERY.format(fills, then)).fetchall()
            except psycopg.NotSupportedError:
                continue
            return [] if got == [(10,)] else [f"expected [(10,)], got {got} from {query}"]
        # Where two positions are not supported, the way on is to copy the past first.
        db.execute("CREATE TABLE licensed (id INT)")
        db.execute(f"INSERT INTO licensed SELECT id FROM {then}")
        got = db.execute(QUERY.format("fill", "licensed")).fetchall()
        return [] if got == [(10,)] else [f"expected [(10,)], got {got} from a copy of the past"]


run(check)
