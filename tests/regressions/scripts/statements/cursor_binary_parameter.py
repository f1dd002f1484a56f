"""A cursor's parameter that is sent in binary, with no type listed, is read as text: other rows, or an error.

Steps: PQexecParams with paramTypes = NULL and a binary value, as in libpq's own example (`$1::int4`), once as a query and
once under DECLARE. Expected: the same rows. CONTROL=1 lists the types.
"""

import os
import struct

from rig import Cluster, run

CASES = [
    (b"SELECT drug FROM rx WHERE id = $1::int4", struct.pack(">i", 825373492), 23),
    (b"SELECT drug FROM rx WHERE tag = $1::bytea", b"\\x41", 17),
    (b"SELECT drug FROM rx WHERE id = $1::int4", struct.pack(">i", 1234), 23),
]


def check() -> list[str]:
    wrong = []
    with Cluster() as c, c.connect() as db:
        db.execute("CREATE TABLE rx (id INT PRIMARY KEY, drug TEXT, tag BYTEA)")
        db.execute("INSERT INTO rx VALUES (1234, 'warfarin', %s)", [b"A"])
        db.execute("INSERT INTO rx VALUES (825373492, 'insulin', %s)", [b"\\x41"])

        def rows(result):
            return result.error_message or [result.get_value(n, 0) for n in range(result.ntuples)]

        for query, value, oid in CASES:
            types = [oid] if os.environ.get("CONTROL") == "1" else None
            db.pgconn.exec_(b"BEGIN")
            plain = rows(db.pgconn.exec_params(query, [value], types, [1]))
            declared = db.pgconn.exec_params(b"DECLARE c CURSOR FOR " + query, [value], types, [1])
            fetched = declared.error_message or rows(db.pgconn.exec_(b"FETCH ALL c"))
            db.pgconn.exec_(b"ROLLBACK")
            if plain != fetched:
                wrong.append(f"{query.decode()} gives {plain}, and its cursor {fetched}")
    return wrong


run(check)
