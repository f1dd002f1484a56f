"""In a view, a lookup of an expired version gives NULL or no row, and not YD002, though the record has versions left.

CONTROL=1 sets no horizon.
"""

import os

import psycopg
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"
LOOKUP = """SELECT n FROM history('rx') h WHERE h.id = i.rx AND h._position <= i.at AND status = 'active'
    ORDER BY _position DESC LIMIT 1"""
VIEWS = {
    "scalar": f"SELECT ({LOOKUP}) AS n FROM incident i",
    "sideways": f"SELECT n FROM incident i, LATERAL ({LOOKUP}) x",
}


def position(db: psycopg.Connection) -> int:
    return int(db.info.parameter_status("daybook.position"))


def check() -> list[str]:
    wrong = []
    with Cluster() as c, c.connect() as db:
        db.execute("CREATE TABLE rx (id int PRIMARY KEY, n int, status text)")
        db.execute("INSERT INTO rx VALUES (1, 30, 'active')")
        old = position(db)
        db.execute("UPDATE rx SET status = 'stopped'")
        db.execute(
            f"CREATE TABLE incident (rx int, at bigint); INSERT INTO incident VALUES (1, {old})"
        )
        for name, sql in VIEWS.items():
            db.execute(f"CREATE VIEW {name} AS {sql}")
        if not CONTROL:
            db.execute(f"CALL daybook.advance_horizon({position(db)})")
        for name in VIEWS:
            try:
                if (got := db.execute(f"SELECT n FROM {name}").fetchall()) != [(30,)]:
                    wrong.append(f"{name}: expected 30 or YD002, got {got}")
            except psycopg.Error as error:
                assert error.sqlstate == "YD002", error
    return wrong


run(check)
