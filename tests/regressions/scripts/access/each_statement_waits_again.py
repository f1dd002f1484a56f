"""With one projection down, a COMMIT waits ten seconds for each view that it replaced and each role setting that it changed.

Steps: stop proj2. In one transaction, replace two views and set a role's `statement_timeout`.
Expected: one wait of ten seconds (docs/roles.md; P54, P56). Got: 30 s, where 0.3.0 and 0.4.0 take milliseconds.

CONTROL=1 leaves proj2 running.
"""

import os
import time

from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"


def check() -> list[str]:
    with Cluster(projections=2) as c:
        admin = c.connect()
        admin.execute(
            "CREATE VIEW a AS SELECT 1 AS n; CREATE VIEW b AS SELECT 1 AS n; CREATE ROLE app"
        )
        if not CONTROL:
            c.stop("proj2")
        with admin.transaction():
            admin.execute("CREATE OR REPLACE VIEW a AS SELECT 1 AS n, 2 AS m")
            admin.execute("CREATE OR REPLACE VIEW b AS SELECT 1 AS n, 2 AS m")
            admin.execute("ALTER ROLE app SET statement_timeout = '1min'")
            began = time.monotonic()
        took = time.monotonic() - began
        print(f"COMMIT took {took:.2f} s")
        return [f"one COMMIT took {took:.1f} s, and should take about 10"] if took > 18 else []


run(check)
