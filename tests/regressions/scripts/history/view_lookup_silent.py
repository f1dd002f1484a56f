"""In a view, a lookup of an expired version gives NULL or no row, and not YD002, though the record has versions left.

CONTROL=1 sets no horizon.
"""

import psycopg
from expiry import check_expiry
from rig import Cluster, run

LOOKUP = """SELECT n FROM history('rx') h WHERE h.id = i.rx AND h._position <= i.at AND status = 'active'
    ORDER BY _position DESC LIMIT 1"""
VIEWS = {
    "scalar": f"SELECT ({LOOKUP}) AS n FROM incident i",
    "sideways": f"SELECT n FROM incident i, LATERAL ({LOOKUP}) x",
}


def position(db: psycopg.Connection) -> int:
    return int(db.info.parameter_status("daybook.position"))


def check() -> list[str]:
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
        return check_expiry(db, [f"SELECT n FROM {name}" for name in VIEWS], position(db), [(30,)])


run(check)
