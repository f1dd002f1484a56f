"""A grant on a narrowed view opens its earlier, wider query, in two cases.

Steps, for each: create a view that shows everything, replace it by one that shows less, and only then grant it.
The reader asks for the view AS OF a position before the replacement.
- The view is over daybook.holds.
- The view is over a table, and release 0.1.0 replaced and dropped it.
Expected: 42501. docs/roles.md: "At positions where it had another query ... the reader also needs SELECT on what that
query named. So does the reader of a view that was replaced and then dropped."
Got: the rows that the reader was never granted.

With CONTROL=1 the first view is over an ordinary table, and the new release makes the second.
"""

import os

import psycopg
from rig import Cluster, run
from stored import THIS_BUILD, Stored

CONTROL = os.environ.get("CONTROL") == "1"
SETUP = """
    CREATE ROLE reader LOGIN PASSWORD 'pw';
    CREATE TABLE cases (name text PRIMARY KEY);
    INSERT INTO cases VALUES ('inquiry into Dr X')"""


def narrow(admin: psycopg.Connection, source: str) -> str:
    admin.execute(f"CREATE VIEW shown AS SELECT name FROM {source}")
    before = admin.info.parameter_status("daybook.position")
    admin.execute(
        f"CREATE OR REPLACE VIEW shown AS SELECT name FROM {source} WHERE name LIKE 'feed%'"
    )
    admin.execute("GRANT SELECT ON shown TO reader")
    return f"SELECT * FROM shown AS OF POSITION {before}"


def leaks(c: Cluster, what: str, query: str) -> list[str]:
    try:
        rows = c.connect(user="reader", password="pw").execute(query).fetchall()
    except psycopg.errors.InsufficientPrivilege:
        return []
    return [f"{what}: {query} gave {rows}"] if rows else []


def over_holds() -> list[str]:
    with Cluster() as c:
        admin = c.connect()
        admin.execute(SETUP)
        admin.execute("CALL daybook.place_hold('inquiry into Dr X', 1)")
        return leaks(
            c, "a view over daybook.holds", narrow(admin, "cases" if CONTROL else "daybook.holds")
        )


def make(c: Cluster) -> str:
    with c.connect() as admin:
        admin.execute(SETUP)
        query = narrow(admin, "cases")
        admin.execute("DROP VIEW shown")
    return query


def from_first_release() -> list[str]:
    with Stored(THIS_BUILD if CONTROL else "0.1.0", make) as c:
        return leaks(c, "a view that 0.1.0 replaced and dropped", c.made)


run(lambda: over_holds() + from_first_release())
