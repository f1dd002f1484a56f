"""When version 8 rises, a pooled person passes to another client for good, and its owner writes on without it.

Needs DAYBOOK_SIXTH. Steps: the projection is upgraded, the log not yet. PgBouncer has one connection. Client a sends
SET daybook.person = 'ann'. The log is upgraded, and version 8 rises. Then b reads, a writes, and b reads again.
Expected, as on the build before: b works, and a gets 55000 or writes as ann.
Got: a's row is saved with no person, and b, which set nothing, gets 55000 for every query until it reconnects.
CONTROL=1 lets the version rise before the SET.
"""

import os
import time

import pooler
import psycopg
import rig
from rig import Cluster, run

NEW = rig.DAYBOOK


def sqlstate(db: psycopg.Connection, sql: str) -> str | None:
    try:
        db.execute(sql)
    except psycopg.Error as error:
        return error.sqlstate
    return None


def check() -> list[str]:
    rig.DAYBOOK, wrong = os.environ["DAYBOOK_SIXTH"], []
    with Cluster() as c:

        def upgrade(name: str) -> None:
            c.stop(name)
            c.start(name)
            c.settle()
            time.sleep(4)

        c.connect().execute(
            "CREATE TABLE rx (n int); CREATE ROLE app LOGIN PASSWORD 'pw'; GRANT ALL ON rx TO app"
        )
        rig.DAYBOOK = NEW
        upgrade("proj1")
        if os.environ.get("CONTROL") == "1":
            upgrade("log1")
        with pooler.pgbouncer(c, 1) as port:
            url = f"host=127.0.0.1 port={port} user=app password=pw dbname=daybook"
            a, b = (psycopg.connect(url, autocommit=True, prepare_threshold=None) for _ in "ab")
            b.execute("SELECT 1")
            a.execute("SET daybook.person = 'ann'")
            upgrade("log1")
            b.execute("SELECT 1")
            sqlstate(a, "INSERT INTO rx VALUES (1)")
            wrong += [f"b's read got {it}" for _ in range(3) if (it := sqlstate(b, "SELECT 1"))]
        people = c.connect().execute("SELECT _person FROM history('rx')").fetchall()
        return wrong + [f"a's row has the person {it!r}" for (it,) in people if it != "ann"]


run(check)
