"""A new role that took its first part through a view passes a GRANT and misses a row. CONTROL=1 names the function."""

import os

import psycopg
from feed import take_part
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"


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
            source = "daybook.changes(0)" if CONTROL else "feed"
            got = take_part(db, f, f"SELECT new ->> 'k' FROM {source} WHERE position <= {p}")
            db.execute("GRANT SELECT ON t TO f")
            got += take_part(db, f, f"SELECT new ->> 'k' FROM daybook.changes({p})")
        return [f"the parts gave {got}"] * (got != [("1",), ("2",)])


run(check)
