"""A foreign key names its columns in another order than the parent's key. Expected: it is listed as declared.
CONTROL=1 declares it in the key's order.
"""

import os

from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"


def check() -> list[str]:
    key = "FOREIGN KEY " + ("(x, y) REFERENCES p(a, b)" if CONTROL else "(y, x) REFERENCES p(b, a)")
    with Cluster() as c, c.connect() as db:
        db.execute("CREATE TABLE p (a INT, b INT, PRIMARY KEY (a, b))")
        db.execute(f"CREATE TABLE c (x INT, y INT, {key})")
        [(listed,)] = db.execute(
            "SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE contype = 'f'"
        )
    return [f"{key} is listed as {listed}"] * (listed != key)


run(check)
