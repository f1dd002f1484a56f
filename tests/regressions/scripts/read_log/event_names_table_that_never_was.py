"""An event names a table by a name that it had at some position.

Promise: events.md, "Columns": `object` is "by the name that it had at that position".
Steps: a role reads rx. One transaction then renames rx and drops it, as a migration that swaps tables does.
Expected: the drop and the read name rx, or an event shows that rx was renamed.
CONTROL=1 commits the rename first.
"""

import os

from rig import Cluster, run

RENAME, DROP = "ALTER TABLE rx RENAME TO scratch", "DROP TABLE scratch"
EVENTS = "SELECT kind, role, object, detail::text FROM daybook.events(%s)"


def check() -> list[str]:
    with Cluster() as c:
        db = c.connect()
        db.execute("CREATE ROLE ana LOGIN PASSWORD 'pw'; CREATE TABLE rx (patient text)")
        db.execute("INSERT INTO rx VALUES ('p'); ALTER TABLE rx OWNER TO ana")
        [(start,)] = db.execute("SELECT position FROM daybook.applied")
        ana = c.connect(user="ana", password="pw")
        ana.execute("SELECT * FROM rx")
        for step in [RENAME, DROP] if os.environ.get("CONTROL") == "1" else [f"{RENAME}; {DROP}"]:
            ana.execute(step)
        db.execute("SELECT count(*) FROM daybook.reads")
        events = [it for it in db.execute(EVENTS, [start]) if it[1] == "ana"]
        if any(it[2] == "rx" or '"rx"' in it[3] for it in events):
            return []
        return [f"rx was read and dropped, but no event names it: {[it[:3] for it in events]}"]


run(check)
