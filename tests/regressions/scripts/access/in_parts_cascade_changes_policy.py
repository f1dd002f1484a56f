"""A manager deletes a region's shops in parts. The first part's cascade takes the row that the policy looks up.

It must delete them all, or be refused with a way on that works. CONTROL=1 has no cascade.
"""

import os

import psycopg
from rig import Cluster, run

CALL = "CALL daybook.in_parts('close', 'DELETE FROM shop WHERE region = 1')"
REFERS = "" if os.environ.get("CONTROL") == "1" else "REFERENCES shop ON DELETE CASCADE"
SETUP = f"""CREATE ROLE manager LOGIN PASSWORD 'pw';
    CREATE TABLE shop (id int PRIMARY KEY, region int);
    INSERT INTO shop SELECT g, g % 2 FROM generate_series(1, 3000) g;
    CREATE TABLE staff (who text PRIMARY KEY, region int, shop int {REFERS});
    INSERT INTO staff VALUES ('manager', 1, 1); GRANT ALL ON shop, staff TO manager;
    ALTER TABLE shop ENABLE ROW LEVEL SECURITY;
    CREATE POLICY own ON shop USING (region = (SELECT region FROM staff WHERE who = current_user))"""


def check() -> list[str]:
    with Cluster() as c:
        admin = c.connect()
        admin.execute(SETUP)
        try:
            c.connect(user="manager", password="pw").execute(CALL)
        except psycopg.errors.FeatureNotSupported as error:
            if "exempt" not in (error.diag.message_hint or ""):
                return [f"no way on in {error}"]
            admin.execute(CALL)
        [(left,)] = admin.execute("SELECT count(*) FROM shop WHERE region = 1")
        return [f"the work was done, and {left} of its 1500 rows were left"] if left else []


run(check)
