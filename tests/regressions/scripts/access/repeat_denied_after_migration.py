"""Once the horizon has passed a change of its own table and a drop of another, a repeat is denied its results.

CONTROL=1 does not move the horizon.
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


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        db.execute("""CREATE TABLE rx (id serial PRIMARY KEY, drug text UNIQUE); CREATE TABLE payroll (id int PRIMARY KEY);
            CREATE ROLE app LOGIN PASSWORD 'pw'; GRANT ALL ON rx TO app""")
        app = c.connect(user="app", password="pw")
        sql = "INSERT INTO rx (drug) VALUES ('aspirin') RETURNING id"
        first = {name: send(app, name, sql) for name in ("saved", "duplicate")}
        print(first)
        db.execute("ALTER TABLE rx ADD note text; DROP TABLE payroll")
        if not CONTROL:
            db.execute(f"CALL daybook.advance_horizon({position(db)})")
        again = {name: send(app, name, sql) for name in first}
        return [
            f"{name}: first {first[name]}, then {again[name]}"
            for name in first
            if first[name] != again[name]
        ]


run(check)
