"""With `stale_after_ms` raised, a projection that has lost the log answers for over ten seconds.

A gap in the read log, and the wait of a REVOKE, allow for only ten. CONTROL=1 leaves the setting alone.
"""

import os
import time

import psycopg
from rig import Cluster, run, set_mode


def configure(c: Cluster) -> None:
    text = c.config.read_text()
    assert "stale_after_ms = 10000" in text
    if os.environ.get("CONTROL") != "1":
        c.config.write_text(text.replace("stale_after_ms = 10000", "stale_after_ms = 3600000"))


def check() -> list[str]:
    with Cluster(before_start=configure) as c:
        admin = c.connect()
        admin.execute("CREATE TABLE rx (id int); CREATE ROLE ann LOGIN PASSWORD 'pw'")
        admin.execute("GRANT SELECT ON rx TO ann")
        set_mode(admin, "synced", "ann")
        [(at,)] = admin.execute("INSERT INTO rx VALUES (1) RETURNING _position")
        ann, past = c.connect(user="ann", password="pw"), f"SELECT id FROM rx AS OF POSITION {at}"
        assert ann.execute(past).fetchall() == [(1,)]
        ann.execute("SET daybook.wait_limit = '1s'")
        c.kill("log1")
        time.sleep(10.5)  # Any longer pause gives the same verdict.
        try:
            return [f"it still answered {ann.execute(past).fetchall()}"]
        except psycopg.Error:
            return []


run(check)
