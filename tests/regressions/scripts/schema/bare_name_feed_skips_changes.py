"""The feed leaves out changes once a bare name finds a table in another schema.

Expected: a copy that is kept from it equals the table, or it is refused with 55000.
Got: only the new table's changes, so the copy keeps the old table's rows.
CONTROL=1 makes no table earlier on the path.
"""

import os

import psycopg
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        db.execute("CREATE SCHEMA north; CREATE TABLE rx (id INT PRIMARY KEY)")
        db.execute("INSERT INTO rx VALUES (1); SET search_path = north, public")
        [(start,)] = db.execute("SHOW daybook.position")
        db.execute("INSERT INTO rx VALUES (2)")
        if not CONTROL:
            db.execute("CREATE TABLE north.rx (id INT PRIMARY KEY)")
        db.execute("INSERT INTO rx VALUES (3)")
        sql = f"SELECT op, (coalesce(new, old)->>'id')::int FROM daybook.changes({start}, 'rx')"
        try:
            changes = db.execute(sql.encode()).fetchall()
        except psycopg.errors.ObjectNotInPrerequisiteState:
            return ["refused with no cause"] if CONTROL else []
        copy = {1}
        for op, key in changes:
            (copy.discard if op == "delete" else copy.add)(key)
        table = {key for (key,) in db.execute("SELECT id FROM rx")}
    return [] if copy == table else [f"the copy has {copy}, and rx has {table}"]


run(check)
