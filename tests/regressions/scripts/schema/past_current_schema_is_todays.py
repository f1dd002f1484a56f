"""At one position, `current_schema` changes once that schema is dropped (P25).

Steps: the path is `north, public`. Ask AS OF one position, before and after its drop.
Expected: `north` both times. Got: `public` afterwards. CONTROL=1 asks `current_schemas()` too.
"""

import os

from rig import Cluster, run


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        db.execute("CREATE SCHEMA north; CREATE TABLE rx (id int)")
        db.execute("INSERT INTO rx VALUES (1)")
        at = db.info.parameter_status("daybook.position")
        db.execute("SET search_path = north, public")
        query = f"SELECT current_schema FROM rx AS OF POSITION {at}"
        if os.environ.get("CONTROL") == "1":
            query += " WHERE current_schemas(false) IS NOT NULL"
        before = db.execute(query).fetchall()
        db.execute("DROP SCHEMA north CASCADE")
        after = db.execute(query).fetchall()
        return [f"{before} before the drop, and {after} after it"] * (before != after)


run(check)
