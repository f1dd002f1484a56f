"""Once there is a horizon, a reader who may read a view's tables has its condition tried on rows that the view leaves out.

The views give a start that is retained. Expected: ann's row. CONTROL=1 sets no horizon.
"""

import os

import psycopg
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"


def ask(db: psycopg.Connection, sql: str) -> object:
    try:
        return db.execute(sql).fetchall()
    except psycopg.DatabaseError as error:
        return error.sqlstate


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        db.execute(
            "CREATE TABLE rx (id int PRIMARY KEY, n int); CREATE ROLE reader LOGIN PASSWORD 'pw'"
        )
        db.execute("INSERT INTO rx VALUES (1, 1), (2, 2), (3, 3) RETURNING _position")
        db.execute("DELETE FROM rx WHERE id = 3")
        [(horizon,), _] = db.execute("UPDATE rx SET n = n + 10 RETURNING _position")
        [(new,), _] = db.execute("UPDATE rx SET n = n + 10 RETURNING _position")
        db.execute(f"""CREATE TABLE incident (patient text PRIMARY KEY, rx int, at bigint, days int);
            INSERT INTO incident VALUES ('ann', 1, {new}, 7), ('bob', 2, {new}, 0);
            CREATE VIEW doses AS SELECT patient, days, n FROM incident JOIN history('rx', {horizon}) ON id = rx AND _position = at;
            CREATE VIEW valid AS SELECT * FROM doses EXCEPT SELECT * FROM doses WHERE days = 0;
            CREATE VIEW listed AS SELECT patient, days,
                (SELECT n FROM history('rx', {horizon}) WHERE id = rx AND _position = at) n FROM incident;
            CREATE VIEW either AS SELECT * FROM listed WHERE days > 0 OR n > 100""")
        if not CONTROL:
            db.execute(f"CALL daybook.advance_horizon({horizon})")
        got = {
            it: ask(db, f"SELECT patient FROM {it} WHERE 70 / days > 1")
            for it in ("valid", "either")
        }
        return [
            f"{view}: expected ann, got {rows}" for view, rows in got.items() if rows != [("ann",)]
        ]


run(check)
