"""A binary COPY has the types that its query was just described with, or gets 0A000 (P108).

Steps: send ADBC's messages. Describe a query, and run it as COPY (query) TO STDOUT (FORMAT binary).
In between, another connection replaces its INT column by a REAL.
Expected: 0A000, and success when both are sent again. Got: the bytes of a REAL, which read as 1114636288.
CONTROL=1 replaces it by an INT.
"""

import os

import psycopg
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"
QUERIES = ["SELECT dose FROM rx", " /* one */ SELECT dose FROM rx AT LEAST POSITION 1\n"]


def check() -> list[str]:
    wrong = []
    with Cluster() as c, c.connect() as admin, c.connect() as db:
        for query in QUERIES:
            admin.execute("CREATE TABLE rx AS SELECT 1 AS id, 60 AS dose")
            codes = []
            for is_first in True, False:
                db.pgconn.prepare(b"", query.encode())
                db.pgconn.describe_prepared(b"")
                if is_first:
                    admin.execute(
                        f"ALTER TABLE rx DROP dose, ADD dose {'INT' if CONTROL else 'REAL'} DEFAULT 60"
                    )
                result = db.pgconn.exec_params(
                    f"COPY ({query}) TO STDOUT (FORMAT binary)".encode(), []
                )
                codes.append(result.error_field(ord("C")))
                while (
                    result.status == psycopg.pq.ExecStatus.COPY_OUT
                    and db.pgconn.get_copy_data(0)[0] > 0
                ):
                    pass
                while db.pgconn.get_result():
                    pass
            if codes != [None if CONTROL else b"0A000", None]:
                wrong.append(f"{query!r} gave the errors {codes}")
            admin.execute("DROP TABLE rx")
    return wrong


run(check)
