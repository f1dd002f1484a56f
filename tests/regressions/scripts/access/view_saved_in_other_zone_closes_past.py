"""Saving a view's shown definition from another time zone shuts its readers out of its past.

Steps: a nurse may read two views of `SELECT *`. In New York's zone, each is saved again from pg_get_viewdef(), and then
from its first text with the columns spelt out.
Expected: the shown text changes neither view. The other text makes one show less, so only that one's past is closed.
Got: 42501 for both.
CONTROL=1 stays in UTC, where both stay open.
"""

import os

import psycopg
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"


def ask(db: psycopg.Connection, sql: str) -> object:
    try:
        return db.execute(sql).fetchall()
    except psycopg.Error as error:
        return error.sqlstate


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        db.execute("""SET TimeZone = 'UTC'; CREATE TABLE visit (id INT, at TIMESTAMPTZ);
            INSERT INTO visit VALUES (1, '2027-01-01 02:00+00'); CREATE VIEW every AS SELECT * FROM visit;
            CREATE VIEW recent AS SELECT * FROM visit WHERE at > '2027-01-01';
            CREATE ROLE nurse LOGIN PASSWORD 'pw'; GRANT SELECT ON every, recent TO nurse""")
        then = f"AS OF POSITION {db.info.parameter_status('daybook.position')}"
        if not CONTROL:
            db.execute("SET TimeZone = 'America/New_York'")
        nurse, wrong = c.connect(user="nurse", password="pw"), []
        for view, where in ("every", ""), ("recent", " WHERE at > '2027-01-01'"):
            [(shown,)] = db.execute(f"SELECT pg_get_viewdef('{view}'::regclass)")
            for text in shown, f"SELECT id, at FROM visit{where}":
                db.execute(f"CREATE OR REPLACE VIEW {view} AS {text}")
                got = [ask(nurse, f"SELECT id FROM {view} {clause}") for clause in ("", then)]
                is_kept = CONTROL or view == "every" or text == shown
                expected = [[(1,)]] * 2 if is_kept else [[], "42501"]
                wrong += [f"{text} now and then: expected {expected}, got {got}"] * (
                    got != expected
                )
        return wrong


run(check)
