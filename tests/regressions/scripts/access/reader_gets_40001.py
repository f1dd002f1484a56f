"""A reader's cursor on a view that is replaced gets 40001, no clear reason, or no way on.

Expected: its other rows, or else 55000 with a hint and no row.
A new cursor then gives every row. CONTROL=1 does not replace the view.
"""

import os

import psycopg
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"
ROWS = [(n, n) for n in range(1, 101)]
REFUSAL = ("55000", "a view was replaced while this query was reading it", "Run the query again.")
CASES = {
    "a column from a lookup table": "SELECT rx.id, rx.n, d.name FROM rx LEFT JOIN drug d ON d.id = rx.n",
    "a wider condition": "SELECT id, n FROM rx WHERE id > 0 OR true",
}


def fetch_all(db: psycopg.Connection) -> object:
    try:
        return db.execute("FETCH ALL c").fetchall()
    except psycopg.Error as error:
        return (error.sqlstate, error.diag.message_primary, error.diag.message_hint)


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        db.execute("""CREATE TABLE rx (id int PRIMARY KEY, n int); CREATE TABLE drug (id int PRIMARY KEY, name text);
            INSERT INTO rx SELECT n, n FROM generate_series(1, 100) n; CREATE ROLE reader LOGIN PASSWORD 'pw'""")
        wrong = []
        for number, (name, sql) in enumerate(CASES.items()):
            view = f"v{number}"
            db.execute(
                f"CREATE VIEW {view} AS SELECT id, n FROM rx; GRANT SELECT ON {view} TO reader"
            )
            reader = c.connect(user="reader", password="pw")
            opening = f"BEGIN READ ONLY; DECLARE c CURSOR FOR SELECT id, n FROM {view}"
            reader.execute(f"{opening}; FETCH c")
            if not CONTROL:
                db.execute(f"CREATE OR REPLACE VIEW {view} AS {sql}")
            if (rest := fetch_all(reader)) != ROWS[1:] and (CONTROL or rest != REFUSAL):
                wrong.append(f"{name}: the old cursor gave {rest}")
            reader.execute("ROLLBACK")
            reader.execute(opening)
            if (again := fetch_all(reader)) != ROWS:
                wrong.append(f"{name}: a new cursor gave {again}")
        return wrong


run(check)
