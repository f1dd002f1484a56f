"""During an upgrade, a correction that the changelog lists makes two projections answer differently.

Promises: P141, until every member is upgraded a cluster gives the old answers or refuses. P25, the same bytes on every
projection.
Steps: 0.4.0 stores a table and a view. One of two projections is upgraded. A plain role asks both about one position.
Expected: the same rows, or a refusal.
Got: the upgraded one gives the corrected rows, which `upgrade_changes_unlisted_answers` checks.
CONTROL=1 restarts the projection with 0.4.0.
"""

import os

import psycopg
import rig
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"
NEW, OLD = rig.DAYBOOK, os.environ["DAYBOOK_FOURTH"]
SETUP = """
    CREATE ROLE staff; CREATE ROLE clerk LOGIN PASSWORD 'pw'; GRANT staff TO clerk;
    CREATE TABLE tables (id INT PRIMARY KEY); INSERT INTO tables VALUES (7);
    CREATE VIEW managed AS SELECT id FROM tables WHERE pg_has_role('staff', 'MEMBER WITH ADMIN OPTION');
    GRANT SELECT ON managed, tables TO clerk"""
QUERIES = ["SELECT id FROM managed", "SELECT count(*) FROM tables"]


def ask(c: Cluster, node: str, position: str | None, sql: str) -> list[object]:
    with c.connect(node, user="clerk", password="pw") as db:
        db.execute("SET search_path = information_schema, public")
        db.execute(f"SET daybook.as_of_position = {position}")
        return list(db.execute(sql))


def check() -> list[str]:
    rig.DAYBOOK, wrong = OLD, []
    with Cluster(projections=2) as c:
        with c.connect() as admin:
            admin.execute(SETUP)
            position = admin.info.parameter_status("daybook.position")
        rig.DAYBOOK = OLD if CONTROL else NEW
        c.stop("proj1")
        c.start("proj1")
        c.settle()
        for sql in QUERIES:
            old = ask(c, "proj2", position, sql)
            try:
                new = ask(c, "proj1", position, sql)
            except psycopg.errors.FeatureNotSupported:
                continue
            wrong += [f"{sql}: 0.4.0 gives {old}, and the new release {new}"] * (new != old)
    return wrong


run(check)
