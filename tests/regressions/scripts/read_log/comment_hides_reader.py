"""A query that was answered is missing from readers(), because its record is rewritten into another query.

Steps: a role reads prescription 88-4410 with a query that has an E'' string with an escaped quote, and a comment with
`password '` in it. The comment makes the server print the query anew from its tokens, which drops the escape.
Expected: readers() lists it (P88), and the recorded statement gives what the reader got. 0.3.0 does both.
Got: the table's name is now in a comment or string, so the read is not listed.

With CONTROL=1 the comment has other words.
"""

import os
import time

from rig import Cluster, run

NOTE = "/* a remark */" if os.environ.get("CONTROL") == "1" else "/* password '' */"
QUERIES = {
    "88-4410": rf"SELECT {NOTE} drug, E'\' --' FROM rx WHERE id = '88-4410'",
}


def check() -> list[str]:
    wrong = []
    with Cluster() as c:
        admin = c.connect()
        admin.execute("CREATE TABLE rx (id text PRIMARY KEY, drug text)")
        admin.execute("CREATE ROLE clerk LOGIN PASSWORD 'pw'; GRANT SELECT ON rx TO clerk")
        clerk = c.connect(user="clerk", password="pw")
        for key, query in QUERIES.items():
            admin.execute("INSERT INTO rx VALUES (%s, 'methadone')", [key])
            assert clerk.execute(query, prepare=True).fetchall()[0][0] == "methadone"
            time.sleep(1)
            last = "SELECT time, statement FROM daybook.reads WHERE role = 'clerk' ORDER BY time DESC LIMIT 1"
            [(at, statement)] = admin.execute(last)
            if not admin.execute(
                "SELECT 1 FROM daybook.readers('rx', %s) WHERE time = %s", [key, at]
            ).fetchall():
                wrong.append(
                    f"the read of {key} is not in readers(); it is recorded as: {statement}"
                )
    return wrong


run(check)
