"""A grant on a view opens an earlier query that had the same text, whose casts named another enum (P126).

Steps: a view shows too much, since its enum is in the wrong order. Make the type and the query again, and grant the view.
Expected: the role gets 42501 for the earlier position. Got: the row that the view now hides.

CONTROL=1 spells the second query in another way.
"""

import os

import psycopg
from rig import Cluster, run

QUERY = "SELECT id FROM notes WHERE secrecy::level <= clearance::level"
LATER = QUERY + (" AND true" if os.environ.get("CONTROL") == "1" else "")


def check() -> list[str]:
    with Cluster() as c:
        admin = c.connect()
        admin.execute(f"""CREATE ROLE clerk LOGIN PASSWORD 'pw'; CREATE TYPE level AS ENUM ('high', 'low');
            CREATE TABLE notes (id int, secrecy text, clearance text);
            INSERT INTO notes VALUES (1, 'low', 'low'), (2, 'high', 'low'); CREATE VIEW shown AS {QUERY}""")
        [(position,)] = admin.execute("SHOW daybook.position")
        admin.execute(f"""CREATE OR REPLACE VIEW shown AS SELECT 0 AS id;
            DROP TYPE level; CREATE TYPE level AS ENUM ('low', 'high');
            CREATE OR REPLACE VIEW shown AS {LATER}; GRANT SELECT ON shown TO clerk""")
        clerk = c.connect(user="clerk", password="pw")
        assert clerk.execute("SELECT * FROM shown").fetchall() == [(1,)]
        try:
            rows = clerk.execute(f"SELECT * FROM shown AS OF POSITION {position}").fetchall()
        except psycopg.errors.InsufficientPrivilege:
            return []
        return [f"the earlier query gave {rows}"]


run(check)
