"""A statement is refused before its wait limit is up, after a message that ended with a query AS OF.

Steps: the wait limit is 6 s, and the log is paused for 4 s during each of two messages of one transaction.
Expected (P54): both are answered, the second with YD001.
Got: the second has only what the first left of the limit.
CONTROL=1 ends the first message with a query of the present.
"""

import os
import threading
import time

import psycopg
from rig import Cluster, run


def check() -> list[str]:
    with Cluster() as c, c.officer("synced") as db:
        db.execute("CREATE TABLE t (id int PRIMARY KEY); SET daybook.wait_limit = '6s'")
        at = db.info.parameter_status("daybook.position")
        when = "" if os.environ.get("CONTROL") == "1" else f"AS OF POSITION {at}"
        db.execute("SELECT * FROM t")
        for sql in (
            f"BEGIN; SELECT * FROM t WHERE id = 1; SELECT * FROM t {when} WHERE id = 1",
            "SELECT * FROM t AS OF POSITION 1000000",
        ):
            c.pause("log1")
            threading.Timer(4, c.resume, ["log1"]).start()
            began = time.monotonic()
            try:
                db.execute(sql)
            except psycopg.Error as error:
                if error.sqlstate == "YD001":
                    continue
                if (took := time.monotonic() - began) > 5.9:
                    raise
                return [f"{sql} got {error.sqlstate} without a cause, after {took:.1f} s of 6"]
        return []


run(check)
