"""Once there is a horizon, a reader's question about one row of a view fails on another row's division by zero.

The view gives a start that is retained. Expected: the answer from before the horizon. CONTROL=1 sets no horizon.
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
        db.execute(f"""CREATE TABLE fill (id int PRIMARY KEY, rx int, at bigint, days int);
            INSERT INTO fill VALUES (1, 1, {new}, 7), (2, 2, {new}, 0);
            CREATE VIEW daily AS SELECT rx, sum(n / days) n
                FROM fill JOIN history('rx', {horizon}) h ON h.id = rx AND h._position = at GROUP BY rx;
            GRANT SELECT ON daily TO reader""")
        if not CONTROL:
            db.execute(f"CALL daybook.advance_horizon({horizon})")
        with c.connect(user="reader", password="pw") as reader:
            got = ask(reader, "SELECT n FROM daily WHERE rx = 1")
        return [f"expected [(3,)], got {got}"] * (got != [(3,)])


run(check)
