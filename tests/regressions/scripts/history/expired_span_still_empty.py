"""An expired span still gives no rows: in a range join, from a `WITH` of bounds, by a correlated `=`, or in `FILTER`

CONTROL=1 sets no horizon.
"""

import psycopg
from expiry import check_expiry
from rig import Cluster, run


def position(db: psycopg.Connection) -> int:
    return int(db.info.parameter_status("daybook.position"))


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        db.execute("CREATE TABLE rx (id INT PRIMARY KEY, n INT); INSERT INTO rx VALUES (1, 30)")
        old = position(db)
        db.execute("UPDATE rx SET n = 31")
        db.execute("UPDATE rx SET n = 32")
        horizon = position(db)
        db.execute("UPDATE rx SET n = 33")
        position(db)
        db.execute(
            f"CREATE TABLE incident (id INT PRIMARY KEY, at BIGINT); INSERT INTO incident VALUES (1, {old})"
        )
        questions = [
            "SELECT n FROM incident i JOIN history('rx') h ON h.id = i.id AND h._position <= at AND (h._until IS NULL OR h._until > at)",
            f"WITH period AS (SELECT {old} AS a, {old + 1} AS b) SELECT n FROM history('rx'), period WHERE _position BETWEEN a AND b",
            "SELECT n FROM history('rx') h WHERE _position = (SELECT at FROM incident i WHERE i.id = h.id)",
            "SELECT n FROM history('rx') h WHERE _position IN (SELECT at FROM incident i WHERE i.id = h.id)",
            "SELECT n FROM (SELECT id, n, _position + 0 AS p FROM history('rx')) h JOIN incident i ON p = at AND i.id = h.id",
            f"SELECT count(*) FILTER (WHERE _position BETWEEN {old} AND {old + 1}) FROM history('rx')",
        ]
        assert all(db.execute(question).fetchall() for question in questions)
        return check_expiry(db, questions, horizon)


run(check)
