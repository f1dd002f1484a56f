"""Saving a view's shown definition from another time zone shuts its readers out of its past.

Steps: a nurse may read two views of `SELECT *`. Each is saved again from pg_get_viewdef(), in New York's zone.
Expected: she can still read the past of the view that no zone affects. The other now shows less, so its past is closed.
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
        for view in "every", "recent":
            [(shown,)] = db.execute(f"SELECT pg_get_viewdef('{view}'::regclass)")
            db.execute(f"CREATE OR REPLACE VIEW {view} AS {shown}")
            got = [ask(nurse, f"SELECT id FROM {view} {clause}") for clause in ("", then)]
            expected = [[(1,)]] * 2 if CONTROL or view == "every" else [[], "42501"]
            wrong += [f"{view} now and then: expected {expected}, got {got}"] * (got != expected)
        return wrong


run(check)
