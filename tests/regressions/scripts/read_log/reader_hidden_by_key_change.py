"""A role reads a record under a borrowed key, and `daybook.readers()` does not list it.

Steps: a clerk with SELECT and UPDATE sends one message: change the key of 88-4410 to 'tmp', select 'tmp', change it
back.
Expected: the clerk is listed for 88-4410, as `possible` at least (P88).
Got: the clerk sees the diagnosis, and is not listed. No position ever has a row 'tmp', so running the recorded SELECT
at its position shows nothing. The only trace is a version by the clerk that changes no column.
CONTROL=1 selects the record by its own key, between the same two updates of another column.
"""

import os
import time

from rig import Cluster, run

SCRIPT = """UPDATE rx SET id = 'tmp' WHERE id = '88-4410'; SELECT diagnosis FROM rx WHERE id = 'tmp';
UPDATE rx SET id = '88-4410' WHERE id = 'tmp'"""
PLAIN = """UPDATE rx SET fills = 1 WHERE id = '88-4410'; SELECT diagnosis FROM rx WHERE id = '88-4410';
UPDATE rx SET fills = 0 WHERE id = '88-4410'"""


def check() -> list[str]:
    with Cluster() as c, c.connect() as admin:
        admin.execute("CREATE TABLE rx (id TEXT PRIMARY KEY, diagnosis TEXT, fills INT)")
        admin.execute("INSERT INTO rx VALUES ('88-4410', 'HIV', 0)")
        admin.execute("CREATE ROLE clerk LOGIN PASSWORD 'pw'; GRANT SELECT, UPDATE ON rx TO clerk")
        results = c.connect(user="clerk", password="pw").execute(
            PLAIN if os.environ.get("CONTROL") == "1" else SCRIPT
        )
        results.nextset()
        assert results.fetchall() == [("HIV",)]
        time.sleep(1)
        listed = admin.execute(
            "SELECT certainty FROM daybook.readers('rx', '88-4410') WHERE role = 'clerk'"
        ).fetchall()
        return [
            "the clerk was shown the diagnosis of 88-4410, and readers() does not list the clerk"
        ] * (not listed)


run(check)
