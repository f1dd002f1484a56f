"""Questions that give a retained start get YD002. CONTROL=1 sets no horizon."""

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
        db.execute("CREATE TABLE rx (id int PRIMARY KEY, n int)")
        db.execute("INSERT INTO rx VALUES (1, 30), (2, 1)")
        old = position(db)
        db.execute("UPDATE rx SET n = 31")
        db.execute("DELETE FROM rx WHERE id = 2")
        horizon = position(db)
        db.execute("UPDATE rx SET n = 32")
        db.execute(f"""CREATE TABLE incident (rx int, at bigint, day date);
            INSERT INTO incident VALUES (2, {old}, '2019-01-01'), (1, {position(db)}, '2027-01-01')""")
        h = f"history('rx', {horizon})"
        questions = [
            f"SELECT rx FROM incident WHERE at IN (SELECT _position FROM {h}) AND extract(year FROM day) = 2027",
            f"SELECT x.n FROM incident JOIN (SELECT *, lag(n) OVER (PARTITION BY id ORDER BY _position) FROM {h} WHERE id = 1) x ON id = rx AND _position = at",
            f"SELECT id FROM {h} WHERE id = 1 GROUP BY id HAVING max(date_trunc('day', _time)) > '2020-01-01'",
            f"SELECT n FROM {h} WHERE id = 1 AND _until IS NULL GROUP BY n HAVING max(_time) > '2020-01-01'",
        ]
        before = [ask(db, sql) for sql in questions]
        assert all(isinstance(rows, list) for rows in before), before
        if not CONTROL:
            db.execute(f"CALL daybook.advance_horizon({horizon})")
        after = [ask(db, sql) for sql in questions]
        return [
            f"{sql} gave {was}, and now gives {now}"
            for sql, was, now in zip(questions, before, after)
            if now != was
        ]


run(check)
