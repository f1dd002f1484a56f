"""A report under a request id gets one more record of its read each time that it gives way.

Steps: query_memory_mib = 128, to be quick. Ten sessions each send one query that holds 30 MB, in a transaction with a request id.
Expected: one row of daybook.reads for each (P179). CONTROL=1 sets no id.
"""

import os
import threading
import time

import psycopg
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"


def limit(c: Cluster) -> None:
    lines = [
        it for it in c.config.read_text().splitlines() if not it.startswith("query_memory_mib")
    ]
    lines.insert(lines.index("[settings]") + 1, f"query_memory_mib = {MIB}")
    c.config.write_text("\n".join(lines) + "\n")


def say(db, sql):
    try:
        got = db.execute(sql, prepare=False)
        return got.fetchall() if got.description else got.statusmessage
    except psycopg.Error as error:
        return f"{error.sqlstate} {str(error).splitlines()[0]}"


def start(work, *args):
    thread = threading.Thread(target=work, args=args, daemon=True)
    thread.start()
    return thread


MIB = 128


def check():
    with Cluster(before_start=limit) as c:
        admin = c.connect()
        admin.execute("""CREATE TABLE big (k INT PRIMARY KEY); INSERT INTO big SELECT generate_series(1, 30000);
            CREATE TABLE s (k INT PRIMARY KEY); CREATE ROLE app LOGIN PASSWORD 'pw'; GRANT ALL ON big, s TO app""")

        def ask(n):
            db = c.connect(user="app", password="pw")
            if not CONTROL:
                db.execute(f"SET daybook.request_id = 'r{n}'")
            db.execute("BEGIN")
            got = say(
                db,
                f"""WITH m AS MATERIALIZED (SELECT repeat('x', 1000) || k s FROM big)
                SELECT sum(length(md5(s))), (SELECT count(*) FROM m) FROM m AS report_{n}""",
            )
            print(n, got, say(db, f"INSERT INTO s VALUES ({n})"), say(db, "COMMIT"))

        for thread in [start(ask, n) for n in range(10)]:
            thread.join()
        time.sleep(2)
        counts = admin.execute("""SELECT right(statement, 8), count(*) FROM daybook.reads
            WHERE role = 'app' AND kind = 'read' AND statement LIKE 'WITH%' GROUP BY 1 ORDER BY 2 DESC""").fetchall()
        assert len(counts) == 10, counts
        return [
            f"{name} was sent once, and has {count} records" for name, count in counts if count != 1
        ]


run(check)
