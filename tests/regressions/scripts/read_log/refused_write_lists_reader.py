"""A role with no privilege sends writes that would return a record, and gets 42501. Expected: `readers()` does not list it.
CONTROL=1 grants the privileges, and expects it listed.
"""

import os
from contextlib import suppress

import psycopg
from rig import Cluster, run, wait_for

CONTROL = os.environ.get("CONTROL") == "1"


def check() -> list[str]:
    with Cluster() as c, c.connect() as admin:
        admin.execute("CREATE TABLE rx (id TEXT PRIMARY KEY, v TEXT); CREATE TABLE own (v TEXT)")
        admin.execute("INSERT INTO rx VALUES ('A', 'secret')")
        admin.execute("CREATE ROLE r LOGIN PASSWORD 'pw'; GRANT INSERT ON own TO r")
        admin.execute("CREATE ROLE last LOGIN PASSWORD 'pw'; GRANT SELECT ON rx TO last")
        if CONTROL:
            admin.execute("GRANT SELECT, UPDATE ON rx TO r")
        with c.connect(user="r", password="pw") as db:
            for sql in (
                "UPDATE rx SET v = 'q' WHERE id = 'A' RETURNING *",
                "INSERT INTO own SELECT v FROM rx WHERE id = 'A'",
            ):
                with suppress(psycopg.errors.InsufficientPrivilege):
                    db.execute(sql)
        with c.connect(user="last", password="pw") as db:
            db.execute("SELECT * FROM rx WHERE id = 'A'")

        def readers() -> list[str]:
            return [row[1] for row in admin.execute("SELECT * FROM daybook.readers('rx', 'A')")]

        wait_for("the last read's record", lambda: "last" in readers())
        count = readers().count("r")
    return [f"the role is listed {count} times"] * (count != (2 if CONTROL else 0))


run(check)
