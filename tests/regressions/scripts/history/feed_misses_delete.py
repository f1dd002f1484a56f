"""A backlog in parts, on one connection, misses a DELETE with no error. CONTROL=1 revokes nothing."""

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
        db.execute("CREATE TABLE q (k int PRIMARY KEY)")
        start = position(db)
        db.execute("INSERT INTO q VALUES (1)")
        first = position(db)
        db.execute("DELETE FROM q")
        second = position(db)
        feed, parts = "SELECT op FROM daybook.changes", []
        db.execute("GRANT SELECT ON q TO r")
        parts.append(ask(r, f"{feed}({start}) WHERE position <= {first}"))
        if not CONTROL:
            db.execute("REVOKE SELECT ON q FROM r")
        parts.append(ask(r, f"{feed}({first}) WHERE position <= {second}"))
        db.execute("GRANT SELECT ON q TO r")
        parts.append(ask(r, f"{feed}({second})"))
        if any(isinstance(part, str) for part in parts):
            return []
        whole = ask(r, f"{feed}({start})")
        return [f"the parts gave {parts}; the feed has {whole}"] * (sum(parts, []) != whole)


run(check)
