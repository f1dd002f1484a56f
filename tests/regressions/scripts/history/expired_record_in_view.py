"""A view's join to a record that has wholly expired gives no rows, and not YD002. CONTROL=1 sets no horizon."""

import os

import psycopg
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"


def ask(db: psycopg.Connection, sql: str) -> object:
    try:
        result = db.execute(sql)
        return result.fetchall() if result.description else []
    except psycopg.Error as error:
        return f"{error.sqlstate} {error}"


def position(db: psycopg.Connection) -> int:
    return int(db.info.parameter_status("daybook.position"))


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        db.execute("CREATE TABLE rx (id int PRIMARY KEY, n int); INSERT INTO rx VALUES (1, 30)")
        old = position(db)
        db.execute("DELETE FROM rx")
        db.execute(f"""CREATE TABLE incident (rx int, at bigint); INSERT INTO incident VALUES (1, {old});
            CREATE VIEW v AS SELECT n FROM incident JOIN history('rx') ON id = rx AND _position = at""")
        if not CONTROL:
            db.execute(f"CALL daybook.advance_horizon({position(db)})")
        got = ask(db, "SELECT n FROM v")
        return [f"expected 30 or YD002, got {got}"] * (
            got != [(30,)] and not str(got).startswith("YD002")
        )


run(check)
