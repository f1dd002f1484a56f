"""A reader's cursor ends when a view that it reads is replaced by one that shows no less.

CONTROL=1 does not replace the view.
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


CASES = {
    "a column from a lookup table": "SELECT rx.id, rx.n, d.name FROM rx LEFT JOIN drug d ON d.id = rx.n",
    "a wider condition": "SELECT id, n FROM rx WHERE id > 0 OR true",
}


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        db.execute("""CREATE TABLE rx (id int PRIMARY KEY, n int); CREATE TABLE drug (id int PRIMARY KEY, name text);
            INSERT INTO rx SELECT n, n FROM generate_series(1, 100) n; CREATE ROLE reader LOGIN PASSWORD 'pw'""")
        wrong = []
        for number, (name, sql) in enumerate(CASES.items()):
            db.execute(
                f"CREATE VIEW v{number} AS SELECT id, n FROM rx; GRANT SELECT ON v{number} TO reader"
            )
            reader = c.connect(user="reader", password="pw")
            reader.execute(
                f"BEGIN READ ONLY; DECLARE c CURSOR FOR SELECT id, n FROM v{number}; FETCH c"
            )
            if not CONTROL:
                db.execute(f"CREATE OR REPLACE VIEW v{number} AS {sql}")
            rest = ask(reader, "FETCH ALL c")
            wrong += [f"{name}: {rest}"] * isinstance(rest, str)
        return wrong


run(check)
