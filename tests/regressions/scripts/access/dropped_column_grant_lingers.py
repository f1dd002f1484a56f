"""A DROP that ends a grant returns before another projection obeys it (S72).

Steps: proj2 is half a second behind. On proj1, drop a granted column, or a view that was once replaced.
At once, the role reads it on proj2, at a past position.
Expected: 42501, as on proj1. Got: the rows. CONTROL=1 has no delay, and waits a second.
"""

import os
import time

import psycopg
from links import Linked
from rig import run

CONTROL = os.environ.get("CONTROL") == "1"
SCHEMA = """CREATE ROLE app LOGIN PASSWORD 'pw'; CREATE TABLE rx (id int PRIMARY KEY, note text);
GRANT SELECT (id, note) ON rx TO app; CREATE TABLE t AS SELECT 'secret' AS note;
CREATE VIEW v AS SELECT note FROM t; CREATE OR REPLACE VIEW v AS SELECT note FROM t WHERE note > '';
GRANT SELECT ON v TO app"""


def ask(db: psycopg.Connection, sql: str) -> object:
    try:
        return db.execute(sql).fetchall()
    except psycopg.DatabaseError as error:
        return error.sqlstate


def check() -> list[str]:
    with Linked(1, 2) as c:
        admin, wrong = c.connect(), []
        admin.execute(SCHEMA)
        [(position,)] = admin.execute("INSERT INTO rx VALUES (1, 'secret') RETURNING _position")
        near, far = (c.connect(it, user="app", password="pw") for it in c.projections)
        c.links["log1", "proj2"].delay = 0 if CONTROL else 0.5
        for name, drop in ("rx", "ALTER TABLE rx DROP note"), ("v", "DROP VIEW v"):
            query = f"SELECT note FROM {name} AS OF POSITION {position}"
            assert ask(far, query) == [("secret",)]
            admin.execute(drop)
            assert ask(near, query) == "42501"
            time.sleep(CONTROL)
            got = ask(far, query)
            wrong += [f"after {drop}, proj1 refuses and proj2 gives {got}"] * isinstance(got, list)
        return wrong


run(check)
