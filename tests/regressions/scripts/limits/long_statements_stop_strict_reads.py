"""With no fault, two roles run the 256 long queries and 256 long writes that a projection allows. Another client then
looks up one row with an argument of 8 kB, and a third looks up one row. Expected (P61, P55): both are answered, since
neither is long. Got: YD003 for both, since the read log has no thread. CONTROL=1 runs 250 of each.
"""

import os
import resource
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
from rig import Cluster, run

EACH = 250 if os.environ.get("CONTROL") == "1" else 256
os.environ.setdefault("DAYBOOK_THREADS", "1")


def check() -> list[str]:
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    with Cluster() as c, c.connect() as db, c.connect() as other:
        db.execute("CREATE TABLE t (id int PRIMARY KEY, note text); INSERT INTO t VALUES (0, '')")
        for n in range(2):
            db.execute(f"CREATE ROLE job{n} LOGIN PASSWORD 'pw'; GRANT ALL ON t TO job{n}")
        with ThreadPoolExecutor(4) as pool:
            jobs = list(
                pool.map(lambda n: c.connect(user=f"job{n % 2}", password="pw"), range(2 * EACH))
            )
        for n, job in enumerate(jobs):
            write = f"INSERT INTO t SELECT {n}, pg_sleep(40)::text"
            job.pgconn.send_query((write if n >= EACH else "SELECT pg_sleep(40)").encode())
            time.sleep(0.002)
        time.sleep(2)
        print("threads:", len(os.listdir(f"/proc/{c.processes['proj1'].pid}/task")))
        wrong = []
        for session, note in (db, "x" * 8000), (other, "x"):
            try:
                session.execute("SELECT id FROM t WHERE id = 0 AND note <> %s", [note])
            except psycopg.Error as error:
                wrong.append(f"a lookup with {len(note)} bytes got {error.sqlstate}: {error}")
        return wrong


run(check)
