"""Lookups that have waited over a second for their records must be checked again before they leave."""

import time

from rig import Cluster, run

LOOKUPS = 20


def check() -> list[str]:
    with Cluster(projections=2) as c, c.connect("proj2") as admin:
        admin.execute("CREATE TABLE t (k INT PRIMARY KEY); CREATE ROLE ann LOGIN PASSWORD 'pw'")
        admin.execute("GRANT SELECT ON t TO ann")
        admin.execute(f"INSERT INTO t SELECT generate_series(1, {LOOKUPS})")
        past = admin.info.parameter_status("daybook.position")
        admin.execute("SET daybook.wait_limit = '1min'")
        ann = c.connect(user="ann", password="pw")
        ann.execute("SET daybook.wait_limit = '1min'")
        ann.execute("SELECT * FROM t")
        lookups = [
            f"SELECT k FROM t AS OF POSITION {past} WHERE k = {k + 1}" for k in range(LOOKUPS)
        ]
        c.pause("log1")
        ann.pgconn.send_query(";".join(lookups).encode())
        time.sleep(0.5)
        c.pause("proj1")
        c.resume("log1")
        admin.execute("REVOKE SELECT ON t FROM ann")
        c.resume("proj1")
        rows, end = 0, "no error"
        while result := ann.pgconn.get_result():
            rows += result.ntuples
            end = result.error_message.decode().strip() or end
        return (
            [f"{rows} of {LOOKUPS} rows left after REVOKE had returned, then {end}"] if rows else []
        )


run(check)
