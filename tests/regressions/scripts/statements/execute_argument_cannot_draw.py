"""An argument of EXECUTE that 0.5.0 took is now refused (P207; from W183's fix).

`EXECUTE ins(current_schema || '-' || gen_random_uuid())`, for an INSERT.
Expected: a row. Got: 0A000, "gen_random_uuid() in a query", whose hint is to use it in an INSERT.
CONTROL=1 uses `current_user`.
"""

import os

import psycopg
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"
PREFIX = "current_user" if CONTROL else "current_schema"


def ask(db: psycopg.Connection, sql: str) -> object:
    """The last rows that `sql` gives, or its error."""
    try:
        cursor, rows = db.execute(sql, prepare=False), None
        while True:
            rows = cursor.fetchall() if cursor.description else rows
            if not cursor.nextset():
                return rows
    except psycopg.DatabaseError as error:
        return f"{error.sqlstate}: {error.diag.message_primary}"


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        db.execute("CREATE TABLE t (v text)")
        db.execute("PREPARE ins(text) AS INSERT INTO t VALUES ($1)")
        got = ask(db, f"EXECUTE ins({PREFIX} || '-' || gen_random_uuid())")
        wrong = [f"expected a row to be saved, got {got}"] * (got is not None)
        argument = f"{PREFIX} || '-' || gen_random_uuid()"
        ask(db, f"BEGIN; EXECUTE ins({argument}); EXECUTE ins({argument}); COMMIT")
        if (got := ask(db, "SELECT count(DISTINCT v) FROM t")) != [(3,)]:
            wrong.append(f"expected three values, got {got}")
        got = ask(db, f"PREPARE q(text) AS SELECT $1; EXECUTE q({argument})")
        return wrong + [f"a query that draws got {got}"] * ("0A000" not in str(got))


run(check)
