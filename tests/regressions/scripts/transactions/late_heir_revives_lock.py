"""A lock that was lost comes back, and its holder writes a row that another transaction has locked since.

A's row lock has passed its lease. `daybook lead` names an heir, which is paused just as the order goes out. The old
leader carries on, ends A's lock, and grants B's LOCK TABLE. The heir resumes, and leads with the old list of locks.
Expected: A gets 40001, since it lost its lock. Got: A writes the row and commits, inside B's lease.
The pause must fall within a few milliseconds, so this tries many times. CONTROL=1 pauses nobody.
"""

import contextlib
import os
import random
import subprocess
import time

import psycopg
from rig import DAYBOOK, Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"
TRIES = 5 if CONTROL else 25


def check() -> list[str]:
    with Cluster(logs=3, lock_lease="2s") as c, c.connect() as b:
        for n in range(TRIES):
            b.execute(
                f"CREATE TABLE t{n} (k INT PRIMARY KEY, v INT); INSERT INTO t{n} VALUES (1, 0)"
            )
        for n in range(TRIES):
            a = c.connect()
            a.execute(f"BEGIN; SELECT v FROM t{n} WHERE k = 1 FOR UPDATE")
            time.sleep(2.3)
            old = c.leader()
            heir = next(name for name in c.logs if name != old)
            lead = subprocess.Popen(
                [DAYBOOK, "lead", "--config", c.config, heir], stdout=subprocess.DEVNULL
            )
            time.sleep(random.uniform(0.004, 0.014))
            if CONTROL:
                lead.wait()
            else:
                c.pause(heir)
            time.sleep(0.15)
            is_locked = False
            with contextlib.suppress(psycopg.OperationalError):
                b.execute(f"BEGIN; LOCK TABLE t{n}")
                is_locked = True
            c.resume(heir)
            lead.wait()
            with contextlib.suppress(psycopg.OperationalError):
                a.execute(
                    f"SET daybook.wait_limit = '1s'; UPDATE t{n} SET v = 1 WHERE k = 1; COMMIT"
                )
                if is_locked:
                    try:
                        b.execute("COMMIT")
                        end = "committed"
                    except psycopg.Error as error:
                        end = f"got {error.sqlstate}"
                    return [
                        f"try {n}: A had lost its lock to B, and wrote the row while B was open. B then {end}"
                    ]
            a.close()
            b.execute("ROLLBACK")
    return []


run(check)
