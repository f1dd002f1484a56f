"""Once there is a horizon, a join of `history()` with `daybook.log` or a calendar is refused, even for retained versions only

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
            "CREATE TABLE calendar (day DATE PRIMARY KEY); INSERT INTO calendar SELECT current_date + n FROM generate_series(-9, 9) n"
        )
        questions = [
            f"SELECT n, l.hash FROM history('rx') h JOIN daybook.log l ON l.position = h._position WHERE h._position > {horizon}",
            f"SELECT n, (SELECT hash FROM daybook.log l WHERE l.position = h._position) FROM history('rx') h WHERE h._position = {new}",
            f"SELECT n, day FROM history('rx') h JOIN calendar ON day = h._time::date WHERE h._position > {horizon}",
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
