"""One recorded query, from a role with no privilege, stalls daybook.readers() on every projection for good.

Steps: there is an ordinary view of 2 KB. The role sends one query that reads no table, and uses the view's
name 300,000 times as the name of a column. It succeeds in about a second. An auditor then asks who saw a record,
on the other projection, with a statement_timeout of 2 s.
Expected: the answer in a moment, as before.
Got: no answer for 40 s, and the timeout is not heeded. The record is in the log, so each later call
pays again, for any table and key. Each further such query adds as much.
"""

import time

from rig import Cluster, run

ASK = b"SELECT count(*) FROM daybook.readers('rx', '1')"


def check() -> list[str]:
    with Cluster(projections=2) as c:
        admin, auditor = c.connect(), c.connect("proj2", options="-c statement_timeout=2000")
        admin.execute(
            "CREATE TABLE rx (id int PRIMARY KEY); CREATE ROLE visitor LOGIN PASSWORD 'visitor'"
        )
        admin.execute(
            f"CREATE VIEW v AS SELECT {', '.join(f'id + {n} AS c{n}' for n in range(120))} FROM rx"
        )
        auditor.execute(ASK)
        visitor = c.connect(user="visitor", password="visitor")
        visitor.pgconn.exec_(b"SELECT greatest(v" + b",v" * 300_000 + b") FROM (SELECT 1 AS v) x")
        time.sleep(1)
        auditor.pgconn.send_query(ASK)
        time.sleep(10)
        auditor.pgconn.consume_input()
        if auditor.pgconn.is_busy():
            return ["daybook.readers() gave no answer in 10 s, with a statement_timeout of 2 s"]
        error = auditor.pgconn.get_result().error_message.decode()
        return [f"daybook.readers() failed: {error}"] if error else []


run(check)
