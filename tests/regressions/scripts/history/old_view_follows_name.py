"""A view of the feed that 0.3.0 stored still follows the name, and shows another table

CONTROL=1 makes the view after the upgrade.
"""

import os

import psycopg
import rig
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"


def ask(db: psycopg.Connection, sql: str) -> object:
    try:
        return db.execute(sql).fetchall()
    except psycopg.Error as error:
        return f"{error.sqlstate}: {str(error).splitlines()[0]}"


def position(db: psycopg.Connection) -> int:
    return int(db.info.parameter_status("daybook.position"))


def check() -> list[str]:
    new, rig.DAYBOOK = rig.DAYBOOK, os.environ["DAYBOOK_THIRD"]
    with Cluster() as c:
        view = "CREATE VIEW feed AS SELECT new FROM daybook.changes(1, 'rx')"
        with c.connect() as db:
            db.execute("CREATE TABLE rx (id INT PRIMARY KEY); INSERT INTO rx VALUES (1)")
            if not CONTROL:
                db.execute(view)
        c.stop("proj1", "log1")
        rig.DAYBOOK = new
        c.start("log1", "proj1")
        c.settle()
        with c.connect() as db:
            if CONTROL:
                db.execute(view)
            before = ask(db, "SELECT * FROM feed")
            db.execute("ALTER TABLE rx RENAME TO rx_2026")
            db.execute("CREATE TABLE rx (id INT PRIMARY KEY); INSERT INTO rx VALUES (2)")
            now = ask(db, "SELECT * FROM feed")
        return [f"the view gave {before}, and now gives {now}"] * (now != before)


run(check)
