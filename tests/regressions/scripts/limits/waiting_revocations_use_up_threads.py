"""While one projection is down, 700 changes of password hang other clients on a sound one, past their wait limit.

Steps: two projections of one thread each. proj2 is killed. On proj1, 700 roles with no privilege each change
their own password, which waits 10 s for proj2. Then other clients, with a wait limit of 2 s, update a few rows by a
range, and send a query with an argument of 8 kB as a `strict` role. CONTROL=1 has 100 such roles.
Expected: only the changes of password wait (P56, P61, P54).
Got: each takes one of the 512 threads that long statements and the read log share. Both requests hang for 7 s.
"""

import os
import resource
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
from rig import Cluster, run

SESSIONS = 100 if os.environ.get("CONTROL") == "1" else 700
os.environ.setdefault("DAYBOOK_THREADS", "1")


def check() -> list[str]:
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    with Cluster(projections=2) as c, c.connect() as db:
        db.execute(
            "CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t SELECT generate_series(1, 9), 0"
        )
        db.execute("".join(f"CREATE ROLE clerk{n} LOGIN PASSWORD 'pw';" for n in range(SESSIONS)))
        auditor = c.officer("strict")
        with ThreadPoolExecutor(4) as pool:
            clerks = list(
                pool.map(lambda n: c.connect(user=f"clerk{n}", password="pw"), range(SESSIONS))
            )
        for session in db, auditor:
            session.execute("SET daybook.wait_limit = '2s'")
        c.kill("proj2")
        for n, clerk in enumerate(clerks):
            clerk.pgconn.send_query(f"ALTER ROLE clerk{n} PASSWORD 'new'".encode())
            time.sleep(0.002)
        time.sleep(1.5)
        print("threads:", len(os.listdir(f"/proc/{c.processes['proj1'].pid}/task")))

        def ask(
            session: psycopg.Connection[tuple[object, ...]], sql: str, arguments: list[str]
        ) -> str | None:
            began = time.monotonic()
            try:
                session.execute(sql, arguments)
            except psycopg.Error as error:
                return f"{sql} got {error.sqlstate}: {error}"
            waited = time.monotonic() - began
            print(f"{sql} took {waited:.2f} s")
            return f"{sql} took {waited:.1f} s" if waited > 3 else None

        with ThreadPoolExecutor(2) as pool:
            write = pool.submit(ask, db, "UPDATE t SET n = n + 1 WHERE id > 5", [])
            read = pool.submit(ask, auditor, "SELECT length(%s)", ["x" * 8000])
            return [wrong for wrong in (write.result(), read.result()) if wrong]


run(check)
