"""A superuser can always read the past (docs/roles.md, P231).

Steps: a role owns a view over a table whose policy has a lookup, as in docs/row-security.md. The view
is dropped, and then the role. The administrator reads the view AS OF a position that had it.
Expected: rows, as for such a view over a table whose policy has no lookup.
Got: 42501, permission denied for table staff.
CONTROL=1 gives the policy no lookup.
"""

import os

import psycopg
from rig import Cluster, run

LOOKUP = "(SELECT shop FROM staff WHERE who = current_user)"
SHOP = "1" if os.environ.get("CONTROL") == "1" else LOOKUP


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        db.execute(f"""CREATE ROLE leaver;
            CREATE TABLE rx (id int PRIMARY KEY, shop int); INSERT INTO rx VALUES (1, 1);
            CREATE TABLE staff (who text PRIMARY KEY, shop int); INSERT INTO staff VALUES (current_user, 1);
            GRANT SELECT ON rx, staff TO leaver;
            ALTER TABLE rx ENABLE ROW LEVEL SECURITY;
            CREATE POLICY own_shop ON rx USING (shop = {SHOP});
            CREATE VIEW report AS SELECT id FROM rx; ALTER VIEW report OWNER TO leaver""")
        query = (
            f"SELECT * FROM report AS OF POSITION {db.info.parameter_status('daybook.position')}"
        )
        assert db.execute(query).fetchall() == [(1,)]
        db.execute("DROP VIEW report")
        db.execute("DROP ROLE leaver")
        try:
            got = db.execute(query).fetchall()
        except psycopg.errors.InsufficientPrivilege as error:
            got = f"42501 {error.diag.message_primary}"
        return [] if got == [(1,)] else [f"{query}: expected [(1,)] for a superuser, got {got}"]


run(check)
