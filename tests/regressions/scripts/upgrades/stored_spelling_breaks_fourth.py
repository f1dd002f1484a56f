"""During an upgrade, views are stored that 0.4.0 cannot run (P141; W191). Needs DAYBOOK_FOURTH.

Expected: each is refused, or runs on both. CONTROL=1 tries a plain view.
"""

import os

import psycopg
import rig
from rig import Cluster, run

NEW = rig.DAYBOOK
QUERIES = [
    "SELECT 'pg_cast'::regclass::oid AS x",
    "SELECT current_setting('quote_all_identifiers') AS x",
    "SELECT op FROM daybook.changes(0, CAST('public.t' AS text))",
    "SELECT count(*) FROM daybook.changes(0) a JOIN daybook.changes(0) b USING (_table)",
]


def check() -> list[str]:
    rig.DAYBOOK, wrong = os.environ["DAYBOOK_FOURTH"], []
    with Cluster(projections=2) as c:
        rig.DAYBOOK = NEW
        c.stop("proj1")
        c.start("proj1")
        c.settle()
        new, old = c.connect(), c.connect("proj2")
        new.execute("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)")
        for n, sql in enumerate(["SELECT 1 AS x"] if os.environ.get("CONTROL") == "1" else QUERIES):
            try:
                new.execute(f"CREATE VIEW v{n} AS {sql}")
            except psycopg.NotSupportedError:
                continue
            new.execute(f"SELECT * FROM v{n}")
            try:
                old.execute(f"SELECT * FROM v{n}")
            except psycopg.DatabaseError as error:
                wrong.append(f"{sql} is stored, and gets {error.sqlstate} on 0.4.0")
    return wrong


run(check)
