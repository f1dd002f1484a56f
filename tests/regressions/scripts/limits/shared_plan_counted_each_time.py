"""Sessions of one role hold cursors on one and the same query, whose plan is large but shared.

None should be refused. CONTROL=1 makes the view short.
"""

import os

import psycopg
from rig import Cluster, run


def check() -> list[str]:
    long = "x" * (9 if os.environ.get("CONTROL") else 900_000)
    with Cluster() as c:
        admin = c.connect()
        admin.execute(
            f"CREATE VIEW v0 AS SELECT n FROM generate_series(1, 1000000) n WHERE n::text <> '{long}'"
        )
        admin.execute("CREATE VIEW v1 AS " + " UNION ALL ".join(["SELECT n FROM v0"] * 20))
        sessions = [c.connect() for _ in range(60)]
        for number, session in enumerate(sessions):
            try:
                session.execute("DECLARE c CURSOR WITH HOLD FOR SELECT n FROM v1")
            except psycopg.Error as error:
                return [f"cursor {number + 1}: {error.sqlstate} {str(error).splitlines()[0]}"]
    return []


run(check)
