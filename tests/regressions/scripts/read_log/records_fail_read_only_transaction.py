"""A transaction that only reads gets `40001` when it asks for the records of reads, or for a receipt.

Steps: in one transaction, read a table or the records. Have another session change those. Then read the records.
Expected: no error, one snapshot of each, and every read that was answered before `BEGIN`. CONTROL=1 changes nothing meanwhile, and asks for no receipt.
"""

import json
import os
from typing import Any

import psycopg
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"
TABLE = "SELECT sum(v) FROM t"
RECORDS = "SELECT count(*) FROM daybook.reads WHERE statement LIKE 'SELECT v FROM t%'"


def check() -> list[str]:
    with Cluster(3, 2) as c, c.connect() as clerk, c.connect("proj2") as auditor:
        clerk.execute("CREATE TABLE t (k INT PRIMARY KEY, v INT); INSERT INTO t VALUES (1, 1)")
        wrong, looks = [], 0

        def look() -> int:
            nonlocal looks
            for _ in range(100):
                clerk.execute("SELECT v FROM t WHERE k = 1")
            looks += 100
            return looks

        def one(sql: str, *parameters: str) -> Any:
            return auditor.execute(sql.encode(), parameters or None).fetchall()[0][0]

        def signed(sql: str) -> int:
            receipt = json.loads(one("SELECT daybook.receipt(%s, '{}', NULL)", sql))
            return int(receipt["answer"]["rows"][0][0])

        for first in (TABLE, RECORDS) * 3:
            expected = {TABLE: one(TABLE), RECORDS: look()}
            try:
                with auditor.transaction():
                    one(first)
                    at = auditor.info.parameter_status("daybook.position")
                    for ask in (one, one if CONTROL else signed, one):
                        if not CONTROL:
                            clerk.execute("UPDATE t SET v = v + 1")
                        if (got := {sql: ask(sql) for sql in expected}) != expected:
                            wrong.append(f"after {first}: expected {expected}, got {got}")
                        if not CONTROL:
                            look()
            except psycopg.errors.SerializationFailure:
                wrong.append(f"a transaction that only reads got 40001 after {first}")
                continue
            auditor.execute(f"SET daybook.as_of_position = {at}".encode())
            if one(first) != expected[first]:
                wrong.append(f"{first} reported position {at}, where its answer is not true")
            auditor.execute("RESET daybook.as_of_position")
        return wrong


run(check)
