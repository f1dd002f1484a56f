"""A new role that took its first part through a view passes a GRANT and misses a row. CONTROL=1 names the function."""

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
        db.execute("CREATE TABLE t (k int PRIMARY KEY); INSERT INTO t VALUES (1)")
        p = position(db)
        db.execute("INSERT INTO t VALUES (2)")
        db.execute("""CREATE ROLE f LOGIN PASSWORD 'pw';
            CREATE VIEW feed AS SELECT * FROM daybook.changes(0); GRANT SELECT ON feed TO f""")
        with c.connect(user="f", password="pw") as f:
            first = ask(
                f,
                f"SELECT new ->> 'k' FROM {'daybook.changes(0)' if CONTROL else 'feed'} WHERE position <= {p}",
            )
            db.execute("GRANT SELECT ON t TO f")
            rest = ask(f, f"SELECT new ->> 'k' FROM daybook.changes({p})")
            if isinstance(first, str) or isinstance(rest, str):
                return []
            whole = ask(f, "SELECT new ->> 'k' FROM daybook.changes(0)")
        return [f"the parts gave {first + rest}; the feed has {whole}"] * (first + rest != whole)


run(check)
