"""A repeat is denied its results after a view only gained a column, or an unrelated view changed.

CONTROL=1 replaces no view.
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


def send(db: psycopg.Connection, request: str, sql: str) -> object:
    try:
        cursor = db.execute(f"BEGIN; SET LOCAL daybook.request_id = '{request}'; {sql}; COMMIT")
        while not cursor.description:
            cursor.nextset()
        return cursor.fetchall()
    except psycopg.Error as error:
        db.execute("ROLLBACK")
        return f"{error.sqlstate}: {str(error).splitlines()[0]}"


CASES = {
    "widened": "INSERT INTO done (t) SELECT id::text FROM shown RETURNING k",
    "unrelated": "CREATE TABLE IF NOT EXISTS mine (k int); INSERT INTO done (t) VALUES ('x') RETURNING k",
}


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        db.execute("""CREATE TABLE rx (id int PRIMARY KEY); INSERT INTO rx VALUES (1); CREATE TABLE done (k serial PRIMARY KEY, t text);
            CREATE VIEW shown AS SELECT id FROM rx; CREATE VIEW other AS SELECT id FROM rx; CREATE ROLE app LOGIN PASSWORD 'pw';
            GRANT ALL ON done, shown, other TO app; GRANT CREATE ON SCHEMA public TO app""")
        app = c.connect(user="app", password="pw")
        first = {name: send(app, name, sql) for name, sql in CASES.items()}
        if not CONTROL:
            db.execute("CREATE OR REPLACE VIEW shown AS SELECT id, 1 AS one FROM rx")
            db.execute("CREATE OR REPLACE VIEW other AS SELECT id FROM rx WHERE id > 0")
        again = {name: send(app, name, sql) for name, sql in CASES.items()}
        return [
            f"{name}: first {first[name]}, then {again[name]}"
            for name in first
            if first[name] != again[name]
        ]


run(check)
