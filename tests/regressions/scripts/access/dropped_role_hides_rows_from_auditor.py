"""DROP ROLE silently takes rows from an auditor whose own policy is `USING (true)`, at every position (P181, P207).

Steps: the policy by_ward is `pg_has_role(ward, 'MEMBER')`, and for_auditors is `TO auditors USING (true)`.
A ward closes, and its role is dropped. An auditor counts the rows, now and at a position before the drop.
Expected: both rows, as in 0.5.0 and PostgreSQL 15. The error 42704 passes too, since it is no wrong answer.
Got: one row, and no error.
CONTROL=1 names the auditors' policy `auditors`, which sorts before by_ward.
"""

import os

import psycopg
from rig import Cluster, run

NAME = "auditors" if os.environ.get("CONTROL") == "1" else "for_auditors"
SETUP = f"""CREATE ROLE ward_a; CREATE ROLE ward_b; CREATE ROLE auditors;
    CREATE ROLE ana LOGIN PASSWORD 'pw' IN ROLE auditors;
    CREATE TABLE rx (id int PRIMARY KEY, ward text); INSERT INTO rx VALUES (1, 'ward_a'), (2, 'ward_b');
    GRANT SELECT ON rx TO PUBLIC; ALTER TABLE rx ENABLE ROW LEVEL SECURITY;
    CREATE POLICY by_ward ON rx USING (pg_has_role(ward, 'MEMBER'));
    CREATE POLICY {NAME} ON rx TO auditors USING (true)"""


def check() -> list[str]:
    wrong = []
    with Cluster() as c, c.connect() as db:
        db.execute(SETUP)
        past = db.info.parameter_status("daybook.position")
        ana = c.connect(user="ana", password="pw")
        assert ana.execute("SELECT id FROM rx").fetchall() == [(1,), (2,)]
        db.execute("DROP ROLE ward_b")
        for source in "rx", f"rx AS OF POSITION {past}", "history('rx')":
            try:
                got = ana.execute(f"SELECT id FROM {source}").fetchall()
            except psycopg.errors.UndefinedObject:
                continue
            if got != [(1,), (2,)]:
                wrong.append(f"{source}: expected rows 1 and 2, got {got}")
    return wrong


run(check)
