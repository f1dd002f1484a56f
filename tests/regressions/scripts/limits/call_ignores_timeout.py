"""One call of a function runs for as long as it likes, whatever the time limits say, and outlives its client.

Steps: with query_limit_seconds = 1 and statement_timeout = 500 ms, send each query. Send a cancel request
after a second, and close the connection after four.
Expected: 57014 or 54000 within about a second, or an answer. The manual says that matching takes linear time.
Got: no answer. The thread still uses a whole core after the client has gone, and keeps its place among
the role's 192 and the projection's 256 until the call ends.
"""

import os
import time
from pathlib import Path

from rig import Cluster, run

CASES = {
    "regexp_count on 1 MB": "SELECT regexp_count(repeat('a', 1000000), 'a*b|a')",
    "regexp_replace on 1 MB": "SELECT length(regexp_replace(repeat('<a', 500000), '<[^>]*>|<', '', 'g'))",
    "@> on arrays of 300,000": "SELECT a @> a FROM (SELECT jsonb_agg(g) a FROM generate_series(1, 300000) g) x",
    "LIKE ANY": "SELECT repeat('a', 100000) LIKE ANY (array_agg('%' || repeat('a', 1000) || 'b'))"
    " FROM generate_series(1, 10000)",
    "binding 19,000 aggregates": f"SELECT greatest({','.join(f'sum(g + {n})' for n in range(19_000))})"
    " FROM generate_series(1, 1) g",
}


def set_limit(c: Cluster) -> None:
    lines = [
        line
        for line in c.config.read_text().splitlines()
        if not line.startswith("query_limit_seconds")
    ]
    lines.insert(lines.index("[settings]") + 1, "query_limit_seconds = 1")
    c.config.write_text("\n".join(lines))


def cpu_seconds(c: Cluster) -> float:
    fields = Path(f"/proc/{c.processes['proj1'].pid}/stat").read_text().rsplit(")", 1)[1].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def check() -> list[str]:
    wrong = []
    for name, sql in CASES.items():
        with Cluster(before_start=set_limit) as c:
            db = c.connect(options="-c statement_timeout=500")
            db.pgconn.nonblocking = 0
            db.pgconn.send_query(sql.encode())
            time.sleep(1)
            db.cancel()
            time.sleep(3)
            db.pgconn.consume_input()
            db.pgconn.consume_input()
            if db.pgconn.is_busy():
                db.pgconn.finish()
                time.sleep(2)
                before = cpu_seconds(c)
                time.sleep(1)
                used = cpu_seconds(c) - before
                wrong.append(
                    f"{name}: no answer in 4 s, and {used:.0%} of a core in use after its client had gone"
                )
    return wrong


run(check)
