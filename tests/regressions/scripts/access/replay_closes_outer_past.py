"""Giving a view again unchanged closes its past if a view beneath it was replaced earlier. CONTROL=1 does not give it again."""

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
        db.execute("CREATE ROLE r LOGIN PASSWORD 'pw'")
        r = c.connect(user="r", password="pw")
        outer = "CREATE OR REPLACE VIEW v AS SELECT id FROM i"
        db.execute(f"""CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 5);
            CREATE VIEW i AS SELECT id FROM t WHERE n > 0; {outer}; GRANT SELECT ON v TO r""")
        db.execute("CREATE OR REPLACE VIEW i AS SELECT id FROM t WHERE n > 1")
        db.execute("INSERT INTO t VALUES (2, 5)")
        question = f"SELECT id FROM v AS OF POSITION {position(db)}"
        assert ask(r, question) == [(1,), (2,)]
        if not CONTROL:
            db.execute(outer)
        got = ask(r, question)
        return [f"both views had today's queries then, but got {got}"] * (got != [(1,), (2,)])


run(check)
