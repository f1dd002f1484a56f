"""A role that changes a record's key is shown the record, and daybook.readers() does not list it.

Steps:
- ana corrects a mistyped key: UPDATE rx SET id = '88-4410' WHERE id = '88-441O' RETURNING *. She is shown 88-4410.
- bob sends one transaction that moves record VIP to a spare key, reads it there, and moves it back.
Expected: each is listed for the record that they were shown, at least as `possible`. docs/read-log.md: readers()
"gives the reads that may have shown that record".
Got: nobody, for either. bob's only recorded read names the spare key, at a position where no such record exists.

With CONTROL=1 both change another column than the key.
"""

import os

from rig import Cluster, run, wait_for

CONTROL = os.environ.get("CONTROL") == "1"


def check() -> list[str]:
    with Cluster() as c:
        admin = c.connect()
        admin.execute(f"""
            CREATE TABLE rx (id text PRIMARY KEY, drug text, note text);
            INSERT INTO rx VALUES ('{"88-4410" if CONTROL else "88-441O"}', 'warfarin'), ('VIP', 'methadone');
            CREATE ROLE ana LOGIN PASSWORD 'pw';
            CREATE ROLE bob LOGIN PASSWORD 'pw';
            GRANT SELECT, UPDATE ON rx TO ana, bob""")
        ana, bob = (c.connect(user=name, password="pw") for name in ("ana", "bob"))
        column, typed, spare = ("note", "88-4410", "VIP") if CONTROL else ("id", "88-441O", "spare")

        shown = ana.execute(
            f"UPDATE rx SET {column} = '88-4410' WHERE id = '{typed}' RETURNING id, drug"
        ).fetchall()
        assert shown == [("88-4410", "warfarin")]
        results = bob.execute(f"""
            UPDATE rx SET {column} = 'spare' WHERE id = 'VIP';
            SELECT drug FROM rx WHERE id = '{spare}';
            UPDATE rx SET {column} = 'VIP' WHERE id = '{spare}'""")
        assert results.nextset() and results.fetchall() == [("methadone",)]

        recorded = "SELECT DISTINCT role FROM daybook.reads WHERE kind = 'read' AND role <> 'admin'"
        wait_for("the records", lambda: len(admin.execute(recorded).fetchall()) == 2)
        return [
            f"readers('rx', '{key}') leaves out {role}, who was shown that record"
            for role, key in [("ana", "88-4410"), ("bob", "VIP")]
            if (role,)
            not in admin.execute("SELECT role FROM daybook.readers('rx', %s)", [key]).fetchall()
        ]


run(check)
