"""A union that starts with two constants is text, as in PostgreSQL, so a later `char(4)` loses its padding.

CONTROL=1 has only the unions that start otherwise.
"""

import os

import psycopg
from rig import Cluster, run
from servers import postgres
from tries import differs

ARMS = [["'a'", "c FROM t", "'ab '"], ["c FROM t", "'a'", "'b'"], ["'ab '", "c FROM t"]]
if os.environ.get("CONTROL") != "1":
    ARMS += [["'a'", "'ab '", "c FROM t"], ["NULL", "'b'", "c FROM t", "'ab'"]]


def answers(db: psycopg.Connection) -> dict[str, object]:
    db.execute("CREATE TABLE t (c char(4)); INSERT INTO t VALUES ('ab')")
    unions = [" UNION ALL SELECT ".join(arms) for arms in ARMS]
    return {sql: sorted(map(str, db.execute(f"SELECT {sql}"))) for sql in unions}


def check() -> list[str]:
    with Cluster() as c, postgres() as other:
        got, expected = answers(c.connect()), answers(psycopg.connect(other))
    return [line for sql in got for line in differs(sql, got[sql], expected[sql])]


run(check)
