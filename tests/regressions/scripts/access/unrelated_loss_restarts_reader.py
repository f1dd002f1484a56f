"""A slow statement in a transaction starts again whenever its role loses anything at all, with no limit.

Promise: docs/roles.md says only that a result which took over a second is checked again. P55 and the
  wait limit: a request answers or refuses in a stated time. 0.5.0 passes.
Steps: an auditor sends BEGIN READ ONLY and a query of `rx` that takes 2 s, with a wait limit of 3 s.
  Each second for 20 s, a migration replaces a view, or revokes a table, that the query does not use.
Expected: the answer after 2 s, as outside BEGIN.
Got: nothing until the migration has ended. The query is run about ten times.
CONTROL=1 gives the auditor no privilege on what the migration changes.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor, wait

from rig import Cluster, run

LOSER = "other" if os.environ.get("CONTROL") == "1" else "auditor"
STEPS = 20


def check() -> list[str]:
    with Cluster() as c, c.connect() as db, ThreadPoolExecutor() as pool:
        db.execute("""CREATE ROLE auditor LOGIN PASSWORD 'pw'; CREATE ROLE other;
                      CREATE TABLE rx (id INT PRIMARY KEY); INSERT INTO rx VALUES (1);
                      GRANT SELECT ON rx TO auditor; CREATE TABLE stock (n INT)""")
        for n in range(STEPS):
            db.execute(f"CREATE VIEW v{n} AS SELECT n FROM stock; CREATE TABLE t{n} (n INT)")
            db.execute(f"GRANT SELECT ON v{n}, t{n} TO {LOSER}")
        with c.connect(user="auditor", password="pw") as auditor:
            auditor.execute("SET daybook.wait_limit = '3s'")
            auditor.execute("BEGIN READ ONLY")
            began = time.monotonic()
            # The sleep stands for the time that a report takes.
            report = pool.submit(auditor.execute, "SELECT id, pg_sleep(2) FROM rx")
            for n in range(STEPS):
                if wait([report], 1).done:
                    break
                db.execute(
                    f"CREATE OR REPLACE VIEW v{n} AS SELECT n FROM stock WHERE n > 0"
                    if n % 2
                    else f"REVOKE SELECT ON t{n} FROM {LOSER}"
                )
            assert report.result().fetchall() == [(1, "")]
            took = time.monotonic() - began
    return [f"a query of 2 s took {took:.0f} s, until the migration ended"] if took > 15 else []


run(check)
