"""An index's build writes more entries after its role has lost LOGIN (P78).

Steps: an owner builds an index on 300,000 rows. Meanwhile ALTER ROLE ... NOLOGIN returns. That is done five times.
Expected: no entry of that role comes after it.
Got: a few do, until the projection ends the session.
CONTROL=1 waits for the build first.
"""

import os
from concurrent.futures import ThreadPoolExecutor

from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"


def check() -> list[str]:
    wrong = []
    with Cluster() as c, c.connect() as db, ThreadPoolExecutor() as pool:
        db.execute("""CREATE ROLE ana PASSWORD 'pw';
            CREATE TABLE rx (id int PRIMARY KEY, code int); ALTER TABLE rx OWNER TO ana;
            INSERT INTO rx SELECT n, n FROM generate_series(1, 300000) n""")
        unfinished = "SELECT 1 FROM pg_index WHERE NOT indisvalid"
        for _ in range(5):
            db.execute("ALTER ROLE ana LOGIN; DROP INDEX IF EXISTS by_code")
            ana = c.connect(user="ana", password="pw")
            build = pool.submit(ana.execute, "CREATE INDEX by_code ON rx (code)")
            while not (build.done() or not CONTROL and db.execute(unfinished).fetchall()):
                pass
            db.execute("ALTER ROLE ana NOLOGIN")
            at = db.info.parameter_status("daybook.position")
            build.exception()
            [(later,)] = db.execute(
                f"SELECT count(*) FROM daybook.log WHERE position > {at} AND actor = 'ana'"
            )
            wrong += [f"after NOLOGIN had returned, ana wrote {later} entries"] * (later > 0)
    return wrong


run(check)
