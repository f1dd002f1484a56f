"""A follower of the change feed silently loses changes if it polls while its grants are being renewed.

Steps: a role may read `rx`, and follows `daybook.changes(p)` as change-feed.md says. Three rows are written. An operator's
script then runs `REVOKE ALL` and `GRANT SELECT`, one after the other, and one poll falls between the two.
Expected: the follower gets the three rows in the end, or an error. It could read `rx` when they were written, and can now.
Got: that poll has no rows, no error and a later position. The rows never come, and the next change is an update of a row
that the follower has never seen.

CONTROL=1 leaves out the poll between the two statements.
"""

import os

import psycopg
from rig import Cluster, run


def check() -> list[str]:
    with Cluster() as c, c.connect() as admin:
        admin.execute("CREATE TABLE rx (id INT PRIMARY KEY, fills INT)")
        admin.execute("CREATE ROLE follower LOGIN PASSWORD 'pw'")
        admin.execute("GRANT SELECT ON rx TO follower")
        follower = c.connect(user="follower", password="pw")
        position, got = 0, list[tuple[str, int]]()

        def poll() -> None:
            nonlocal position
            try:
                rows = follower.execute(
                    "SELECT op, (new ->> 'id')::int FROM daybook.changes(%s)", [position]
                )
            except psycopg.errors.InsufficientPrivilege:
                return  # A refusal keeps the follower's place.
            got.extend(rows)
            position = int(follower.info.parameter_status("daybook.position") or "")

        poll()
        admin.execute("INSERT INTO rx VALUES (1, 0), (2, 0), (3, 0)")
        admin.execute("REVOKE ALL ON rx FROM follower")
        if os.environ.get("CONTROL") != "1":
            poll()
        admin.execute("GRANT SELECT ON rx TO follower")
        admin.execute("UPDATE rx SET fills = 1 WHERE id = 2")
        poll()
        missing = [id for id in (1, 2, 3) if ("insert", id) not in got]
        return [f"the follower never got the inserts of {missing}; it got {got}"] * bool(missing)


run(check)
