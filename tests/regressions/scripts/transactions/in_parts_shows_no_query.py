"""pg_stat_activity must show what a session's work in parts is running, and not its statement before.

CONTROL=1 sends the UPDATE plainly.
"""

import os
import threading

from rig import Cluster, run

UPDATE = "UPDATE rx SET n = id"
CALL = UPDATE if os.environ.get("CONTROL") == "1" else f"CALL daybook.in_parts('a', '{UPDATE}')"


def check() -> list[str]:
    with Cluster() as c:
        db, watcher = c.connect(), c.connect()
        db.execute("CREATE TABLE rx (id int PRIMARY KEY, n int)")
        db.execute("INSERT INTO rx SELECT generate_series(1, 300000)")
        work, shown = threading.Thread(target=db.execute, args=(CALL,)), set()
        work.start()
        while work.is_alive():
            query = "SELECT query FROM pg_stat_activity WHERE pid = %s AND state = 'active'"
            shown |= {text for (text,) in watcher.execute(query, [db.info.backend_pid])}
        return [] if UPDATE in shown else [f"while it ran, its query was shown as {shown}"]


run(check)
