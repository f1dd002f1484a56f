"""After any change of schema, the lookups of a role with many groups freeze the whole projection.

P61: no statement can take the threads that writes need. P54: a statement waits for at most its wait limit.
P55: without faults, no request is refused with YD003 or 40003.

There are 1,500 tables. A role is in 1,500 groups, and may read only a later table. It has a pool of 20 connections.
Someone adds a COMMENT. Each of the 20 then looks up one row, while two other clients read and write one.
Expected: those two are answered at once.
Got: both stand still for many seconds, past their wait limit of 5 s.

CONTROL=1 puts the role in only one group.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
from rig import Cluster, run

COUNT = 1500
GROUPS = 1 if os.environ.get("CONTROL") == "1" else COUNT
LOOKUP = "SELECT n FROM rx WHERE id = 1"


def check() -> list[str]:
    with Cluster() as c, c.connect() as admin, ThreadPoolExecutor(22) as pool:
        for n in range(0, COUNT, 10):
            admin.execute(
                "".join(f"CREATE TABLE t{i} (id INT); CREATE ROLE g{i};" for i in range(n, n + 10))
            )
        admin.execute(f"""CREATE TABLE rx (id INT PRIMARY KEY, n INT); INSERT INTO rx VALUES (1, 0), (2, 0);
            CREATE ROLE head_office LOGIN PASSWORD 'pw'; GRANT SELECT ON rx TO g0;
            GRANT {", ".join(f"g{i}" for i in range(GROUPS))} TO head_office""")
        office = [c.connect(user="head_office", password="pw") for _ in range(20)]
        others = {LOOKUP: c.connect(), "UPDATE rx SET n = n + 1 WHERE id = 2": c.connect()}
        admin.execute("COMMENT ON TABLE t0 IS 'unused'")
        lookups = [pool.submit(db.execute, LOOKUP) for db in office]

        def watch(sql: str) -> list[str]:
            wrong = []
            while not all(it.done() for it in lookups):
                began, outcome = time.monotonic(), "its answer"
                try:
                    others[sql].execute(sql)
                except psycopg.Error as error:
                    outcome = error.sqlstate or "a lost connection"
                took = time.monotonic() - began
                if took > 3 or outcome != "its answer":
                    wrong.append(
                        f"another role's {sql.split()[0]} got {outcome} after {took:.1f} s"
                    )
                if others[sql].closed:
                    break
            return wrong

        return [line for lines in pool.map(watch, others) for line in lines]


run(check)
