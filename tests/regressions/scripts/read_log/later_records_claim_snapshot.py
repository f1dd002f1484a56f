"""A transaction that reads the records after a table reports a position where they had not all committed.

Expected: a position at which the answer is true, or `none`. CONTROL=1 reads the records first, and expects a position.
"""

import os

from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"
RECORDS = "FROM daybook.reads WHERE statement LIKE 'SELECT v FROM t%'"
SHORT = f"SELECT 1 {RECORDS}"
STREAMED = f"SELECT repeat(statement, 4000) {RECORDS}"


def check() -> list[str]:
    wrong = []
    with Cluster(3, 2) as c, c.connect() as clerk, c.connect("proj2") as auditor:
        clerk.execute("CREATE TABLE t (v INT PRIMARY KEY); INSERT INTO t VALUES (1)")
        for sql in (SHORT, STREAMED) * 4:
            for _ in range(50):
                clerk.execute("SELECT v FROM t")
            with auditor.transaction():
                if not CONTROL:
                    auditor.execute("SELECT count(*) FROM t")
                rows = auditor.execute(sql.encode()).rowcount
                at = auditor.info.parameter_status("daybook.position")
            if at == "none" and not CONTROL:
                continue
            auditor.execute(f"SET daybook.as_of_position = {at}".encode())
            if (then := auditor.execute(sql.encode()).rowcount) != rows:
                wrong.append(f"{rows} records came with position {at}, which has {then}")
            auditor.execute("RESET daybook.as_of_position")
    return wrong


run(check)
