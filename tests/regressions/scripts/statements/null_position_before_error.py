"""One message has a write `RETURNING _position`, and then a statement that fails. Expected: no row with a NULL position.
CONTROL=1 lets the second succeed.
"""

import os

from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        db.execute("CREATE TABLE t (k INT PRIMARY KEY)")
        script = f"INSERT INTO t VALUES (1) RETURNING _position; SELECT 1 / {int(CONTROL)}"
        db.pgconn.send_query(script.encode())
        results = list(iter(db.pgconn.get_result, None))
        is_null = any(result.ntuples and result.get_value(0, 0) is None for result in results)
    return ["a row with a NULL position came before the error"] * is_null


run(check)
