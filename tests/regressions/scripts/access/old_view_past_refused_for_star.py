"""0.3.0 made views. After the upgrade a column is added, and a migration creates each again with the same text.

None uses the new column. Expected: their reader keeps their past, and gets no 42501. CONTROL=1 adds no column.
"""

import os

import psycopg
from rig import Cluster, run
from stored import Stored

CONTROL = os.environ.get("CONTROL") == "1"


def ask(db: psycopg.Connection, sql: str) -> object:
    try:
        return db.execute(sql).fetchall()
    except psycopg.DatabaseError as error:
        return error.sqlstate


VIEWS = {
    "product": "SELECT id FROM labs WHERE qty * 2 > 1",
    "released": "SELECT id FROM labs l WHERE EXISTS (SELECT * FROM sent s WHERE s.id = l.id)",
    "literal": "SELECT id FROM labs WHERE kind = 'site'",
    "nested": "WITH x AS (SELECT * FROM labs) SELECT id FROM x",
}
DEFINE = ";".join(f"CREATE OR REPLACE VIEW {name} AS {sql}" for name, sql in VIEWS.items())


def make(c: Cluster) -> object:
    with c.connect() as db:
        db.execute(f"""CREATE TABLE labs (id int PRIMARY KEY, qty int, kind text); INSERT INTO labs VALUES (1, 1, 'site');
            CREATE TABLE sent (id int); INSERT INTO sent VALUES (1); {DEFINE};
            CREATE ROLE reader LOGIN PASSWORD 'pw'; GRANT SELECT ON {", ".join(VIEWS)} TO reader""")
        then = db.info.parameter_status("daybook.position")
    return then


def check() -> list[str]:
    with Stored("0.3.0", make) as c:
        then = c.made
        with c.connect() as db, c.connect(user="reader", password="pw") as reader:
            if not CONTROL:
                db.execute("ALTER TABLE labs ADD site int")
            db.execute(DEFINE)
            got = {it: ask(reader, f"SELECT * FROM {it} AS OF POSITION {then}") for it in VIEWS}
        return [
            f"{view}: expected [(1,)], got {rows}" for view, rows in got.items() if rows != [(1,)]
        ]


run(check)
