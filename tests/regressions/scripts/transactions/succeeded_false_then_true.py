"""daybook.request_succeeded says false of a request that is still open, and which then commits.

Expected: NULL, "if it has no outcome". CONTROL=1 leaves out the handled error.
"""

import os
from contextlib import suppress

import psycopg
from rig import Cluster, run


def check() -> list[str]:
    key = 2 if os.environ.get("CONTROL") == "1" else 1
    ask = "SELECT daybook.request_succeeded('r')"
    with Cluster() as c, c.connect() as db, c.connect() as app:
        db.execute("CREATE TABLE t (k INT PRIMARY KEY); INSERT INTO t VALUES (1)")
        with app.transaction():
            app.execute("SET LOCAL daybook.request_id = 'r'")
            with suppress(psycopg.errors.UniqueViolation), app.transaction():
                app.execute("INSERT INTO t VALUES (%s)", [key])
            app.execute("INSERT INTO t VALUES (7)")
            [(before,)] = db.execute(ask)
        [(after,)] = db.execute(ask)
        assert after is True
        return [f"request_succeeded was {before} before the COMMIT, and True after"] * (
            before is not None
        )


run(check)
