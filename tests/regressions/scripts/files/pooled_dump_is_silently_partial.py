"""P166: pg_dump by a role that does not see every table gets 42501, unless it sets daybook.partial_dump.

The role may read `stock` and not `patients`. It runs pg_dump through PgBouncer in transaction mode,
while three of its other clients use the pool.
Expected: each dump fails.
Got: dumps that exit with 0 and lack `patients`. The SET by which Daybook knows pg_dump went to
another connection than the dump's transaction.
CONTROL=1 leaves the other clients out.
"""

import os
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from threading import Event

import psycopg
from pooler import pgbouncer
from rig import Cluster, run

OTHERS = 0 if os.environ.get("CONTROL") == "1" else 3
DUMPS = 15


def work(url: str, is_over: Event) -> None:
    with psycopg.connect(url, prepare_threshold=None) as db:
        while not is_over.is_set():
            db.execute("SELECT * FROM public.stock")
            db.commit()
            time.sleep(0.002)


def check() -> list[str]:
    partial = 0
    with Cluster() as c, c.connect() as db:
        db.execute("""CREATE ROLE app LOGIN PASSWORD 'pw'; CREATE TABLE stock (id int);
                      CREATE TABLE patients (id int); GRANT SELECT ON stock TO app""")
        for _ in range(DUMPS):
            with pgbouncer(c, size=4) as port, ThreadPoolExecutor() as threads:
                url, is_over = f"postgresql://app:pw@127.0.0.1:{port}/proj1", Event()
                others = [threads.submit(work, url, is_over) for _ in range(OTHERS)]
                try:
                    time.sleep(0.3)
                    done = subprocess.run(
                        ["pg_dump", url], capture_output=True, timeout=30, check=False
                    )
                finally:
                    is_over.set()
                for other in others:
                    other.result()
                partial += done.returncode == 0 and b"public.patients" not in done.stdout
    return [f"{partial} of {DUMPS} dumps exited with 0 and lack a table"] if partial else []


run(check)
