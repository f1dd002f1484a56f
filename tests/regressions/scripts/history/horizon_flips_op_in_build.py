"""A version written while a primary key was being built turns from update to insert once the horizon has passed it.

Expected: it keeps its position, and is `initial`. CONTROL=1 changes the keys just before the ALTER TABLE instead of during it.
"""

import os
import threading

from rig import Cluster, run

QUERY = """SELECT id, _position, _op FROM history('rx', daybook.horizon())
    WHERE id < 0 AND _until IS NULL"""


def check() -> list[str]:
    with Cluster() as c:
        admin, other = c.connect(), c.connect()
        admin.execute("SET daybook.wait_limit = '60s'")
        admin.execute("CREATE TABLE rx (id INT NOT NULL, n INT); CREATE INDEX ON rx (n)")
        admin.execute("INSERT INTO rx SELECT g, g FROM generate_series(1, 60000) g")
        control = bool(os.environ.get("CONTROL"))
        build = threading.Thread(target=admin.execute, args=["ALTER TABLE rx ADD PRIMARY KEY (id)"])
        if not control:
            build.start()
        n = 0
        while build.is_alive() or n < 20:
            n += 1
            other.execute("UPDATE rx SET id = -id WHERE n = %s", [n])
        if control:
            build.start()
        build.join()
        before = admin.execute(QUERY).fetchall()
        admin.execute(
            f"CALL daybook.advance_horizon({admin.info.parameter_status('daybook.position')})"
        )
        after = admin.execute(QUERY).fetchall()
        assert len(before) == len(after) == n
        changed = [(old, new) for old, new in zip(before, after) if (*old[:2], "initial") != new]
        return (
            [f"{len(changed)} of {n} retained versions changed, such as {changed[0]}"]
            if changed
            else []
        )


run(check)
