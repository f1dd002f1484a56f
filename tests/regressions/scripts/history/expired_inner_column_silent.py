"""An IN among the columns of a subquery, a view, a UNION or a DISTINCT gives false for an expired version.

A view's window also leaves out a record that has wholly expired.
Expected: the answer from before the horizon, or YD002. CONTROL=1 sets no horizon.
"""

import os

import psycopg
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"
KNOWN = "at IN (SELECT _position FROM history('rx')) AS known FROM incident"
QUESTIONS = [
    f"SELECT known FROM (SELECT {KNOWN}) s",
    f"SELECT (SELECT {KNOWN})",
    f"SELECT DISTINCT {KNOWN}",
    f"SELECT {KNOWN} UNION ALL SELECT true",
    "SELECT known FROM checked",
    "SELECT n FROM windowed",
]


def ask(db: psycopg.Connection, sql: str) -> object:
    try:
        return db.execute(sql).fetchall()
    except psycopg.DatabaseError as error:
        return error.sqlstate


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        db.execute("CREATE TABLE rx (id int PRIMARY KEY, n int)")
        [(old,), _] = db.execute("INSERT INTO rx VALUES (1, 1), (2, 1) RETURNING _position")
        db.execute("DELETE FROM rx WHERE id = 2")
        [(horizon,)] = db.execute("UPDATE rx SET n = 2 RETURNING _position")
        db.execute(f"""CREATE TABLE incident (at bigint PRIMARY KEY); INSERT INTO incident VALUES ({old});
            CREATE VIEW checked AS SELECT {KNOWN};
            CREATE VIEW windowed AS SELECT max(n) FILTER (WHERE _position = at) OVER () AS n
                FROM incident JOIN history('rx') ON id = 2""")
        before = {sql: db.execute(sql).fetchall() for sql in QUESTIONS}
        if not CONTROL:
            db.execute(f"CALL daybook.advance_horizon({horizon})")
        return [
            f"{sql} gave {was}, and now {now}"
            for sql, was in before.items()
            if (now := ask(db, sql)) not in (was, "YD002")
        ]


run(check)
