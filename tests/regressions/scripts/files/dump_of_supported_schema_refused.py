"""clients.md: a plain dump of PostgreSQL loads. files.md: only one with something that Daybook lacks does not.

Each statement works in Daybook as typed. It is run in PostgreSQL 15, and that dump goes to `import`.
Expected: it loads.
Got: the whole dump is refused, for the way in which pg_dump spells the statement.
CONTROL=1 imports Daybook's own dump of the same statements.
"""

import os
import subprocess

import psycopg
from loading import load
from rig import Cluster, run
from servers import postgres

CASES = {
    "all_but_delete": "GRANT ALL ON rx TO app; REVOKE DELETE ON rx FROM app",
    "interval_day": "ALTER TABLE rx ALTER day SET DEFAULT current_date + interval '30' day",
    "json_path": "CREATE INDEX ON rx (jsonb_extract_path_text(doc, 'drug'))",
    "range_frame": """CREATE VIEW v AS SELECT count(*) OVER
        (ORDER BY day RANGE BETWEEN interval '7 days' PRECEDING AND CURRENT ROW) FROM rx""",
    "with_ties": "CREATE VIEW v AS SELECT id FROM rx ORDER BY day FETCH FIRST 3 ROWS WITH TIES",
}


def check() -> list[str]:
    wrong = []
    with Cluster() as typed, Cluster() as c, postgres() as url:
        servers = [psycopg.connect(it, autocommit=True) for it in (typed.url, url, c.url)]
        for db in servers:
            db.execute("CREATE ROLE app")
        for case, sql in CASES.items():
            for db in servers[:2]:
                db.execute(f"CREATE SCHEMA {case}; SET search_path = {case}")
                db.execute(f"CREATE TABLE rx (id int PRIMARY KEY, day date, doc jsonb); {sql}")
            source = typed.url if os.environ.get("CONTROL") == "1" else url
            done = load(c, subprocess.check_output(["pg_dump", "-n", case, source], text=True))
            if done.returncode:
                wrong.append(f"{case}: {done.stderr.splitlines()[0]}")
    return wrong


run(check)
