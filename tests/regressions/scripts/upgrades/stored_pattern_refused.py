"""A CHECK and a view that an earlier release stored have a pattern with 40 groups.

After the upgrade the table must take rows, and the view must give its old answer (P42).
CONTROL=1 writes the groups as (?:...).
"""

import os

import psycopg
from rig import Cluster, run
from stored import Stored

GROUP = r"(?:\S{1,100})" if os.environ.get("CONTROL") else r"(\S{1,100})"
PATTERN, LINE = "^" + " ".join([GROUP] * 40) + "$", " ".join(["a"] * 40)


def make(c: Cluster) -> object:
    with c.connect() as admin:
        admin.execute(f"CREATE TABLE t (k INT PRIMARY KEY, line TEXT CHECK (line ~ '{PATTERN}'))")
        admin.execute(f"CREATE VIEW v AS SELECT k FROM t WHERE line ~ '{PATTERN}'")
        admin.execute(f"INSERT INTO t VALUES (1, '{LINE}')")
        position = int(admin.execute("SHOW daybook.position").fetchone()[0])
        assert admin.execute("SELECT k FROM v").fetchall() == [(1,)]
    return position


def check() -> list[str]:
    wrong = []
    with Stored("0.3.0", make) as c:
        position = c.made
        admin = c.connect()
        for sql in (
            f"SELECT k FROM v AS OF POSITION {position}",
            f"INSERT INTO t VALUES (2, '{LINE}')",
        ):
            try:
                admin.execute(sql)
            except psycopg.Error as error:
                wrong.append(f"{sql[:40]}: {error.sqlstate} {str(error).splitlines()[0]}")
    return wrong


run(check)
