"""A view of the feed that 0.3.0 stored still follows the name, and shows another table

CONTROL=1 makes the view after the upgrade.
"""

import os

import psycopg
from rig import Cluster, run
from stored import Stored

CONTROL = os.environ.get("CONTROL") == "1"
VIEW = "CREATE VIEW feed AS SELECT new FROM daybook.changes(1, 'rx')"


def ask(db: psycopg.Connection, sql: str) -> object:
    try:
        return db.execute(sql).fetchall()
    except psycopg.Error as error:
        return f"{error.sqlstate}: {str(error).splitlines()[0]}"


def position(db: psycopg.Connection) -> int:
    return int(db.info.parameter_status("daybook.position"))


def make(c: Cluster) -> None:
    with c.connect() as db:
        db.execute("CREATE TABLE rx (id INT PRIMARY KEY); INSERT INTO rx VALUES (1)")
        if not CONTROL:
            db.execute(VIEW)


def check() -> list[str]:
    with Stored("0.3.0", make) as c:
        with c.connect() as db:
            if CONTROL:
                db.execute(VIEW)
            before = ask(db, "SELECT * FROM feed")
            db.execute("ALTER TABLE rx RENAME TO rx_2026")
            db.execute("CREATE TABLE rx (id INT PRIMARY KEY); INSERT INTO rx VALUES (2)")
            now = ask(db, "SELECT * FROM feed")
        return [f"the view gave {before}, and now gives {now}"] * (now != before)


run(check)
