"""A view's subquery that gives a column answers NULL for an expired version, once a filter stands above a window, group or UNION (P27).

Expected: YD002, and then the retained answer by its hint. CONTROL=1 sets no horizon.
"""

import psycopg
from expiry import check_expiry
from rig import Cluster, run

LOOKUP = """(SELECT n FROM history('rx') h WHERE h.id = i.rx AND h._position <= i.at AND status = 'active'
    ORDER BY _position DESC LIMIT 1)"""
VIEWS = {
    "latest": f"""SELECT n FROM (SELECT n, row_number() OVER (PARTITION BY rx ORDER BY at DESC) AS k
        FROM (SELECT rx, at, {LOOKUP} AS n FROM incident i) y) x WHERE k = 1""",
    "totals": f"SELECT sum({LOOKUP}) AS n FROM incident i GROUP BY rx HAVING count(*) > 0",
    "united": f"SELECT n FROM (SELECT rx, {LOOKUP} AS n FROM incident i UNION ALL SELECT 2, 0) x WHERE rx = 1",
    "large": f"SELECT n FROM (SELECT {LOOKUP} AS n FROM incident i) x WHERE n > 10",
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
