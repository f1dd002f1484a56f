"""With the log away, a role in the default mode sends a statement with an error, and gets YD003. Two seconds later the projection is killed.
No disk fails. Expected (P87): the refusals in daybook.reads, or a gap. CONTROL=1 stops it with SIGTERM.
"""

import os
import time

import psycopg
from rig import Cluster, run


def check() -> list[str]:
    with Cluster() as c:
        db = c.connect()
        db.execute("CREATE TABLE t (v text)")
        db.execute("SET daybook.wait_limit = '1s'")
        time.sleep(1)
        c.kill("log1")
        codes = []
        for _ in range(2):
            try:
                db.execute("SELEC v FROM t")
            except psycopg.Error as error:
                codes.append(error.sqlstate)
        assert len(codes) == 2
        time.sleep(2)
        (c.stop if os.environ.get("CONTROL") == "1" else c.kill)("proj1")
        c.start("log1", "proj1")
        c.settle()
        db = c.connect()
        db.execute("SELECT count(*) FROM t")
        found = db.execute(
            "SELECT coalesce(sqlstate, kind) FROM daybook.reads WHERE kind IN ('refusal', 'gap')"
        )
        recorded = [code for (code,) in found]
        if "gap" in recorded or len(recorded) >= len(codes):
            return []
        return [f"the client got {codes}, and the read log has {recorded} and no gap"]


run(check)
