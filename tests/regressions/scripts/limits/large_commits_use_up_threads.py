"""The log is down, and 520 clients each commit a little over 1 MiB, with a wait limit of 5 s. An auditor in the `synced`
mode asks for a sum `AS OF`, with a limit of 1 s. Expected (P54, P61, P53): each request ends within its limit. Got: the
auditor hangs until those commits give up, and the last commits wait twice. CONTROL=1 has 400 clients.
"""

import os
import resource
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
from rig import Cluster, run

WRITERS = 400 if os.environ.get("CONTROL") == "1" else 520
os.environ.setdefault("DAYBOOK_THREADS", "1")


def check() -> list[str]:
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    with Cluster() as c, c.connect() as db:
        auditor = c.officer("synced")
        auditor.execute("SET daybook.wait_limit = '1s'")
        db.execute("CREATE TABLE scans (id int PRIMARY KEY, body bytea)")
        db.execute("CREATE TABLE rx (id int PRIMARY KEY)")
        db.execute("INSERT INTO rx SELECT generate_series(1, 20000)")
        at = db.info.parameter_status("daybook.position")

        def begin(n: int) -> psycopg.Connection:
            writer = c.connect()
            writer.execute("BEGIN")
            writer.execute("INSERT INTO scans VALUES (%s, %s)", (n, bytes(1_050_000)))
            return writer

        with ThreadPoolExecutor(4) as pool:
            writers = list(pool.map(begin, range(WRITERS)))
        c.kill("log1")
        sent = time.monotonic()
        for writer in writers:
            writer.pgconn.send_query(b"COMMIT")
        time.sleep(1.5)
        asked = time.monotonic()
        auditor.execute(f"SELECT sum(id) FROM rx AS OF POSITION {at}")
        read = time.monotonic() - asked
        for writer in writers:
            writer.pgconn.get_result()
        commit = time.monotonic() - sent
        print(f"the read took {read:.2f} s, and the last commit {commit:.2f} s")
        wrong = [f"a read with a limit of 1 s took {read:.1f} s"] * (read > 2)
        return wrong + [f"a commit with a limit of 5.5 s took {commit:.1f} s"] * (commit > 9)


run(check)
