"""A client that stalls in mid-statement has no time limit, and keeps memory that every other role needs.

Steps: query_limit_seconds = 2 and query_memory_mib = 256, to be quick. The defaults need 16 COPYs of 128 MiB.
A role sets statement_timeout and idle_in_transaction_session_timeout to a second. Its sessions start
COPY FROM, send some data, and fall silent. Another writes in a transaction, starts a query and stops reading.
Expected: the limit on "a statement's running time, with its client's reading" ends them all.
Got: six seconds later all are still active. Another role's sort of 200,000 rows gets 54000, and will
until those clients go. Their machines are alive, so keepalive never ends them.
"""

import time

import psycopg
from rig import Cluster, run

SORT = (
    "SELECT count(*) FROM (SELECT g FROM generate_series(1, 200000) g ORDER BY g DESC OFFSET 0) x"
)


def set_limits(c: Cluster) -> None:
    lines = [line for line in c.config.read_text().splitlines() if not line.startswith("query_")]
    lines.insert(lines.index("[settings]") + 1, "query_limit_seconds = 2\nquery_memory_mib = 256")
    c.config.write_text("\n".join(lines))


def check() -> list[str]:
    wrong = []
    with Cluster(before_start=set_limits) as c:
        admin = c.connect()
        admin.execute(
            "CREATE TABLE t (s text); CREATE ROLE app LOGIN PASSWORD 'app'; GRANT INSERT ON t TO app"
        )
        admin.execute(SORT)
        options = "-c statement_timeout=1000 -c idle_in_transaction_session_timeout=1000"
        *loaders, reader = [
            c.connect(user="app", password="app", options=options) for _ in range(5)
        ]
        reader.execute("BEGIN; INSERT INTO t VALUES ('x')")
        reader.pgconn.send_query(b"SELECT generate_series(1, 100000000)")
        time.sleep(1.5)
        for loader in loaders:
            loader.pgconn.nonblocking = 0
            loader.pgconn.exec_(b"COPY t FROM STDIN")
            try:
                for _ in range(64):
                    loader.pgconn.put_copy_data(b"x" * ((1 << 20) - 1) + b"\n")
                loader.pgconn.flush()
            except psycopg.Error:
                pass
        time.sleep(6)
        try:
            admin.execute(SORT)
        except psycopg.Error as error:
            wrong.append(
                f"another role's small sort: {error.sqlstate} {error.diag.message_primary}"
            )
        active = "SELECT count(*) FROM pg_stat_activity WHERE usename = 'app' AND state = 'active'"
        if count := admin.execute(active).fetchone()[0]:
            wrong.append(f"{count} of 5 statements were still active, at three times the limit")
    return wrong


run(check)
