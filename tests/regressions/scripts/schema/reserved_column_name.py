"""A column is renamed to current_role, and its check stops holding.

Steps: staff.role has the check `role <> 'intern'`. Rename the column to current_role, without quotes. Insert an intern.

Expected: the rename is refused, as in PostgreSQL 15, or the insert fails with 23514.
Got: both succeed. The check now tests the name of the session's role.

With CONTROL=1 the new name is present_role.
"""

import os

import psycopg
from rig import Cluster, run

NAME = "present_role" if os.environ.get("CONTROL") == "1" else "current_role"


def check() -> list[str]:
    with Cluster() as c:
        db = c.connect()
        db.execute("CREATE TABLE staff (id int PRIMARY KEY, role text CHECK (role <> 'intern'))")
        db.execute("INSERT INTO staff VALUES (1, 'pharmacist')")
        try:
            db.execute(f"ALTER TABLE staff RENAME COLUMN role TO {NAME}")
            db.execute("INSERT INTO staff VALUES (2, 'intern')")
        except (
            psycopg.errors.SyntaxError,
            psycopg.errors.ReservedName,
            psycopg.NotSupportedError,
            psycopg.errors.CheckViolation,
        ):
            return []
        return [f"expected 23514, got the rows {db.execute('SELECT * FROM staff').fetchall()}"]


run(check)
