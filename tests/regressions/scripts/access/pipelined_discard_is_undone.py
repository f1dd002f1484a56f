"""A `DISCARD ALL` that succeeded is undone by a later error in its pipeline, so the old role and settings come back (docs/roles.md, "SET ROLE").

Steps: take a role and set `app.shop`. Pipeline `DISCARD ALL` and a statement that fails.
Expected: the login's role and no shop, as in PostgreSQL 15. CONTROL=1 pipelines a statement that succeeds.
"""

import os
from contextlib import suppress

import psycopg
from rig import Cluster, run

DIVISOR = 1 if os.environ.get("CONTROL") == "1" else 0


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        db.execute("CREATE ROLE north")
        db.execute("SET ROLE north; SET app.shop = '1'")
        with suppress(psycopg.DataError), db.pipeline():
            reset = db.execute("DISCARD ALL")
            db.execute(f"SELECT 1 / {DIVISOR}")
        [(role, shop)] = db.execute("SELECT current_user, current_setting('app.shop', true)")
        is_undone = reset.statusmessage == "DISCARD ALL" and (role == "north" or shop)
        return (
            [f"after DISCARD ALL succeeded, the role is {role} and the shop {shop}"]
            if is_undone
            else []
        )


run(check)
