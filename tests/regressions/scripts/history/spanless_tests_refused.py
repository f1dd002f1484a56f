"""Once there is a horizon, tests from a retained start are refused: "is current", the weekday, the time of day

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
        position(db)
        db.execute("UPDATE rx SET n = 31")
        db.execute("UPDATE rx SET n = 32")
        horizon = position(db)
        db.execute("UPDATE rx SET n = 33")
        new = position(db)
        db.execute(
            "CREATE VIEW trail AS SELECT id, n, _until IS NULL AS is_current, "
            f"CASE WHEN _until IS NULL THEN 'current' ELSE 'superseded' END AS status FROM history('rx', {horizon})"
        )
        questions = [
            "SELECT n FROM trail WHERE is_current = true",
            "SELECT n FROM trail WHERE is_current IS TRUE",
            "SELECT n FROM trail WHERE status = 'current'",
            f"SELECT n FROM history('rx', {horizon}) WHERE coalesce(_until, 0) = 0",
            f"SELECT n FROM history('rx', {horizon}) WHERE _position <= {new} AND coalesce(_until > {new}, true)",
            f"SELECT max(n) FROM history('rx', {horizon}) WHERE to_char(_time, 'Dy') IN ('Sat', 'Sun')",
            f"SELECT max(n) FROM history('rx', {horizon}) WHERE to_char(_time, 'HH24:MI') >= '00:00'",
            f"SELECT max(n) FROM history('rx', {horizon}) WHERE extract(hour FROM _time) * 60 + extract(minute FROM _time) >= 0",
        ]
        before = [ask(db, sql) for sql in questions]
        assert all(isinstance(rows, list) and rows for rows in before), before
        if not CONTROL:
            db.execute(f"CALL daybook.advance_horizon({horizon})")
        after = [ask(db, sql) for sql in questions]
        return [
            f"{sql} gave {was}, and now gives {now}"
            for sql, was, now in zip(questions, before, after)
            if now != was
        ]


run(check)
