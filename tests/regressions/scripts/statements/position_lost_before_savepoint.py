"""One message has a write `RETURNING _position`, `BEGIN`, a savepoint and a statement that fails. The client returns to
the savepoint and commits. Expected: the row is saved only if the client was given its position.
CONTROL=1 leaves out the savepoint.
"""

import os
from contextlib import suppress

import psycopg
from rig import Cluster, run

SAVEPOINT = "" if os.environ.get("CONTROL") == "1" else "SAVEPOINT s;"


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        db.execute("CREATE TABLE t (k INT PRIMARY KEY)")
        script = f"INSERT INTO t VALUES (1) RETURNING _position; BEGIN; {SAVEPOINT} SELECT 1 / 0"
        db.pgconn.send_query(script.encode())
        results = list(iter(db.pgconn.get_result, None))
        given = [result.get_value(0, 0) for result in results if result.ntuples]
        for statement in b"ROLLBACK TO s", b"COMMIT":
            with suppress(psycopg.Error):
                db.execute(statement)
        saved = [b"%d" % at for (at,) in db.execute("SELECT _position FROM t")]
    return [f"RETURNING gave {given}, and rows were saved at {saved}"] * (given != saved)


run(check)
