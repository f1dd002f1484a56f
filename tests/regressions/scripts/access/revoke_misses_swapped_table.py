"""After a successful REVOKE, the role still reads a table that was replaced by a copy, if the old one was renamed first.

Steps: the usual swap: copy to rx_new, rename rx to rx_old, rename rx_new to rx, drop rx_old. REVOKE ALL ON rx.
Expected: `rx AS OF` an earlier position is refused, or the REVOKE is (P78, P79). Got: every row, also in the feed.
CONTROL=1 drops the old table under its own name.
"""

import os
from typing import Any

import psycopg
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"


def answer(db: psycopg.Connection[Any], sql: str) -> object:
    """The rows, "ok", or the SQLSTATE."""
    try:
        cursor = db.execute(sql.encode(), prepare=False)
    except psycopg.DatabaseError as error:
        return error.sqlstate
    return cursor.fetchall() if cursor.description else "ok"


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        db.execute("CREATE ROLE clerk LOGIN PASSWORD 'pw'")
        db.execute(
            "CREATE TABLE rx (patient TEXT); INSERT INTO rx VALUES ('Ann'); GRANT SELECT ON rx TO clerk"
        )
        old = db.info.parameter_status("daybook.position")
        db.execute("CREATE TABLE rx_new (patient TEXT); INSERT INTO rx_new SELECT * FROM rx")
        db.execute("DROP TABLE rx" if CONTROL else "ALTER TABLE rx RENAME TO rx_old")
        db.execute(
            "ALTER TABLE rx_new RENAME TO rx; GRANT SELECT ON rx TO clerk; DROP TABLE IF EXISTS rx_old"
        )
        if answer(db, "REVOKE ALL ON rx FROM clerk") != "ok":
            return []
        with c.connect(user="clerk", password="pw") as clerk:
            return [
                f"after REVOKE, {sql} gave {got}"
                for sql in [
                    f"SELECT * FROM rx AS OF POSITION {old}",
                    "SELECT table_name, new FROM daybook.changes(0)",
                ]
                if (got := answer(clerk, sql)) not in ("42501", [])
            ]


run(check)
