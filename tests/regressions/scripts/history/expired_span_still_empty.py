"""An expired span still gives no rows: in a range join, from a `WITH` of bounds, by a correlated `=`, or in `FILTER`

CONTROL=1 sets no horizon.
"""

import os

import psycopg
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
        before = [ask(db, sql) for sql in questions]
        assert all(isinstance(rows, list) and rows for rows in before), before
        if not CONTROL:
            db.execute(f"CALL daybook.advance_horizon({horizon})")
        after = [ask(db, sql) for sql in questions]
        return [
            f"{sql} gave {was}, and now gives {now}"
            for sql, was, now in zip(questions, before, after)
            if now != was and not str(now).startswith("YD002")
        ]


run(check)
