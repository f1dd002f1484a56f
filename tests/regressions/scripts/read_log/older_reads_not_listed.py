"""daybook.readers() leaves out a read that release 0.2.0 recorded in a transaction that had changed the schema.

Steps: on 0.2.0, ana creates a view over `rx` and reads it in one transaction, as a migration or a report does. bob
renames a table that he owns and reads it under the new name. Upgrade, and ask who saw the records.
Expected: both, as `possible`. docs/read-log.md says so of a read that "ran in a transaction that had changed the
schema". 0.2.0 had no mark for that, but the statement names something that the catalog at its position lacks.
Got: nobody, though daybook.reads has both reads. Records are kept for ever, so the gap is too.

With CONTROL=1 the same steps are taken on the new release.
"""

import os

from rig import Cluster, run, wait_for
from stored import THIS_BUILD, Stored

CONTROL = os.environ.get("CONTROL") == "1"


def make(c: Cluster) -> object:
    with c.connect() as admin:
        admin.execute("""
            CREATE ROLE ana LOGIN PASSWORD 'pw';
            CREATE ROLE bob LOGIN PASSWORD 'pw';
            CREATE TABLE rx (id int PRIMARY KEY, patient text);
            INSERT INTO rx VALUES (1, 'Patient-Zero');
            GRANT CREATE ON SCHEMA public TO ana;
            GRANT SELECT ON rx TO ana;
            ALTER TABLE rx OWNER TO bob""")
        changes = {
            "ana": "CREATE VIEW report AS SELECT * FROM rx",
            "bob": "ALTER TABLE rx RENAME TO report",
        }
        for role, change in changes.items():
            with c.connect(user=role, password="pw") as db, db.transaction(force_rollback=True):
                db.execute(change)
                assert db.execute("SELECT * FROM report").fetchall() == [(1, "Patient-Zero")]
        recorded = "SELECT DISTINCT role FROM daybook.reads WHERE kind = 'read' AND role <> 'admin'"
        wait_for("the records", lambda: len(admin.execute(recorded).fetchall()) == 2)
    return changes


def check() -> list[str]:
    with Stored(THIS_BUILD if CONTROL else "0.2.0", make) as c:
        changes = c.made
        listed = c.connect().execute("SELECT role FROM daybook.readers('rx', '1')").fetchall()
        return [
            f"readers('rx', '1') leaves out {role}, who was shown it"
            for role in changes
            if (role,) not in listed
        ]


run(check)
