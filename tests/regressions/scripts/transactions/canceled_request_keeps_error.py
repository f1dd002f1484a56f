"""A request that is told 57014 has been recorded as failed, so its id is not free.

Needs a C compiler. Steps: the log's syncs take 0.4 s. Under a request id, send a transfer that breaks a check, and
cancel it while its error is being recorded. The client gets 57014. Pay money in, so that the transfer is sound, and send it again under that id.
Expected (P5, transactions.md: class 57 leaves the id free): no entry has the id, and the second try commits.
With CONTROL=1 nothing is canceled, so the client is told the error that is recorded.
"""

import os
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"
SHIM = """
#include <sys/syscall.h>
#include <unistd.h>
int fdatasync(int file) { usleep(400000); return syscall(SYS_fdatasync, file); }
"""
PAY = """SET daybook.request_id = '{}';
    UPDATE acct SET bal = bal + 50 WHERE id = 2; UPDATE acct SET bal = bal - 50 WHERE id = 1"""


def outcome(db: psycopg.Connection, sql: str) -> str:
    try:
        db.execute(sql)
        return "success"
    except psycopg.Error as error:
        return str(error.sqlstate)


def check() -> list[str]:
    with Cluster() as c, ThreadPoolExecutor() as pool:
        library = c.scratch / "shim.so"
        subprocess.run(
            ["cc", "-shared", "-fPIC", "-xc", "-", "-o", library], input=SHIM, text=True, check=True
        )
        c.stop("log1")
        c.start("log1", LD_PRELOAD=str(library))
        c.settle()
        admin, db = c.connect(), c.connect()
        admin.execute("CREATE TABLE acct (id int PRIMARY KEY, bal int CHECK (bal >= 0))")
        admin.execute("INSERT INTO acct VALUES (1, 0), (2, 0)")
        for n in range(4):
            sent = pool.submit(outcome, db, PAY.format(n))
            time.sleep(0.2)
            if not CONTROL:
                db.cancel()
            told = sent.result()
            [(succeeded,)] = admin.execute(f"SELECT daybook.request_succeeded('{n}')")
            if told != "23514" and succeeded is not None:
                admin.execute("UPDATE acct SET bal = 1000 WHERE id = 1")
                again = outcome(c.connect(), PAY.format(n))
                return [
                    f"request {n} got {told}, yet has an outcome; with money paid in, its retry gets {again}"
                ]
        return []


run(check)
