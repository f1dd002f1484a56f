"""A follower is behind. An empty table is granted to it by mistake and revoked. Every earlier part of its backlog gets 42501.

Expected: its rows, from a feed that names its table, or from that of all tables if the other is younger than the
parts. CONTROL=1 grants nothing more.
"""

import itertools
import os

import psycopg
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"


def ask(db: psycopg.Connection, sql: str) -> object:
    try:
        return db.execute(sql).fetchall()
    except psycopg.DatabaseError as error:
        return error.sqlstate


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        db.execute("""CREATE ROLE r LOGIN PASSWORD 'pw'; CREATE TABLE q (k int PRIMARY KEY);
            GRANT SELECT ON q TO r""")
        ends = [
            db.execute(f"INSERT INTO q VALUES ({k}) RETURNING _position").fetchall()[0][0]
            for k in range(4)
        ]
        db.execute("CREATE TABLE pay (k int PRIMARY KEY)")
        if not CONTROL:
            db.execute("GRANT SELECT ON pay TO r")
            db.execute("REVOKE SELECT ON pay FROM r")
        with c.connect(user="r", password="pw") as r:
            got = [
                ask(r, f"SELECT op FROM daybook.changes({a}{named}) WHERE position <= {b}")
                for named in ("", ", 'q'")
                for a, b in itertools.pairwise(ends)
            ]
        return [f"the parts gave {got}"] * (got != [[("insert",)]] * 6)


run(check)
