"""A view's join to a record that has wholly expired gives no rows, and not YD002. CONTROL=1 sets no horizon."""

import psycopg
from expiry import check_expiry
from rig import Cluster, run


def position(db: psycopg.Connection) -> int:
    return int(db.info.parameter_status("daybook.position"))


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        db.execute("CREATE TABLE rx (id int PRIMARY KEY, n int); INSERT INTO rx VALUES (1, 30)")
        old = position(db)
        db.execute("DELETE FROM rx")
        db.execute(f"""CREATE TABLE incident (rx int, at bigint); INSERT INTO incident VALUES (1, {old});
            CREATE VIEW v AS SELECT n FROM incident JOIN history('rx') ON id = rx AND _position = at""")
        return check_expiry(db, ["SELECT n FROM v"], position(db), [(30,)])


run(check)
