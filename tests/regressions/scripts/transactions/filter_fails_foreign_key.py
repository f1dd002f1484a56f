"""ADD FOREIGN KEY on large tables fails beside deletes of parents that no row refers to.

Steps: no fault. Ten million prescriptions each have a fill. A job makes 10,000 draft prescriptions a second, under new ids, and
deletes them again. No fill ever refers to a draft. Add the foreign key from fills to prescriptions. The nodes get three
cores, so that the scan takes some seconds on any machine, as that of a larger table would.
Expected: it is added, since no write breaks it (docs/schema.md).
Got: YD003, "others keep changing rows that this transaction read". A Bloom filter stands for the parents in use, and one false
match throws the whole scan away. Larger tables need fewer deletes.
CONTROL=1 has the job update its drafts, and not delete them.
"""

import os
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
from rig import Cluster, run

ROWS, PART, DRAFTS_A_SECOND = 10_000_000, 50_000, 10_000
VERB = "UPDATE rx SET n = 1" if os.environ.get("CONTROL") == "1" else "DELETE FROM rx"
SERIES = "SELECT generate_series(%s::int, %s::int)"


def check() -> list[str]:
    wrong, cores = [], sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, random.sample(cores, min(3, len(cores))))
    with Cluster() as c, c.connect() as db, ThreadPoolExecutor(4) as pool:
        db.execute("CREATE TABLE rx (id int PRIMARY KEY, n int)")
        db.execute("CREATE TABLE fill (rx int PRIMARY KEY)")
        stop = threading.Event()

        def load(first: int) -> None:
            with c.connect(options="-c daybook.wait_limit=60s") as loader:
                for table in ("rx (id)", "fill"):
                    loader.execute(f"INSERT INTO {table} {SERIES}", [first, first + PART - 1])

        def make_drafts() -> int:
            count, batch = 0, DRAFTS_A_SECOND // 20
            with c.connect() as job:
                while not stop.wait(0.045):
                    ids = [10**9 + count, 10**9 + count + batch - 1]
                    job.execute(f"INSERT INTO rx (id) {SERIES}", ids)
                    count += job.execute(f"{VERB} WHERE id BETWEEN %s AND %s", ids).rowcount
            return count

        list(pool.map(load, range(0, ROWS, PART)))
        c.settle()
        drafts, began = pool.submit(make_drafts), time.monotonic()
        try:
            db.execute("ALTER TABLE fill ADD FOREIGN KEY (rx) REFERENCES rx")
            print(f"added in {time.monotonic() - began:.1f} s")
        except psycopg.DatabaseError as error:
            if error.sqlstate != "YD003":
                raise
            wrong.append(
                f"YD003 after {time.monotonic() - began:.1f} s: {error.diag.message_primary}"
            )
        finally:
            stop.set()
        print(f"the job went through {drafts.result()} drafts")
    return wrong


run(check)
