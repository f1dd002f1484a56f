"""A lower bound on the feed skips the check of lost tables. CONTROL=1 passes the bound as the start."""

import os

import psycopg
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"


def ask(db: psycopg.Connection, sql: str) -> object:
    try:
        result = db.execute(sql)
        return result.fetchall() if result.description else []
    except psycopg.Error as error:
        return f"{error.sqlstate} {error}"


def position(db: psycopg.Connection) -> int:
    return int(db.info.parameter_status("daybook.position"))


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        db.execute("CREATE ROLE r LOGIN PASSWORD 'pw'")
        r = c.connect(user="r", password="pw")
        db.execute("CREATE TABLE t (k int PRIMARY KEY); CREATE TABLE u (k int PRIMARY KEY)")
        db.execute("GRANT SELECT ON t, u TO r")
        db.execute("INSERT INTO t VALUES (1)")
        p = position(db)
        db.execute("INSERT INTO t VALUES (2); INSERT INTO u VALUES (2)")
        db.execute("REVOKE SELECT ON t FROM r")
        got = ask(
            r, f"SELECT table_name FROM daybook.changes({p if CONTROL else 0}) WHERE position > {p}"
        )
        return [f"expected 42501, got {got}"] * (not str(got).startswith("42501"))


run(check)
