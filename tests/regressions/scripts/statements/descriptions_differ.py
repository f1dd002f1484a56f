"""Two things that drivers are told: the type of a `DECLARE`'s parameter, and where a binary `indkey` starts.
Expected: integer, and 0, as in PostgreSQL. CONTROL=1 asks without `DECLARE`, and for the subscript in SQL.
"""

import os
import struct

from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        db.execute("CREATE TABLE t (k INT PRIMARY KEY)")
        query = b"SELECT * FROM t WHERE k = $1"
        db.pgconn.prepare(b"q", query if CONTROL else b"DECLARE c CURSOR FOR " + query)
        described = db.pgconn.describe_prepared(b"q").param_type(0)
        if CONTROL:
            [(first,)] = db.execute("SELECT indkey[0] - 1 FROM pg_index")
        else:
            binary = db.pgconn.exec_params(b"SELECT indkey FROM pg_index", [], result_format=1)
            (first,) = struct.unpack_from("!i", binary.get_value(0, 0), 16)
    wrong = [f"the parameter has type {described}"] * (described != 23)
    return wrong + [f"indkey starts at {first}"] * (first != 0)


run(check)
