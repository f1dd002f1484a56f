"""A transaction whose feed starts after its snapshot moves to a later one, unless what it has read differs there.

Expected: the later change. If its reads differ, 40001 for a writer and 55000 for a reader, which keeps its snapshot.
YD001 only for a position that has not committed. Got: YD001 for all.
CONTROL=1 makes the writes before the transaction.
"""

import os

import psycopg
from rig import Cluster, run
from tries import differs

CONTROL = os.environ.get("CONTROL") == "1"
SOURCES = ["daybook.changes({}, 'rx')", "history('rx', {}) WHERE _op = 'insert'"]
# What the transaction does first, how far past the write its start is, and the answer.
CASES = [
    ("SELECT count(*) FROM other", 0, 1),
    ("SELECT count(*) FROM rx", 0, "55000"),
    ("INSERT INTO other VALUES (1); SELECT count(*) FROM rx", 0, "40001"),
    ("SELECT count(*) FROM other", 10**9, "YD001"),
]


def check() -> list[str]:
    wrong = []
    with Cluster() as c, c.connect() as a, c.connect() as b:
        a.execute("CREATE TABLE rx (id serial PRIMARY KEY); CREATE TABLE other (n int)")

        def write_twice() -> int:
            [(position,)] = b.execute("INSERT INTO rx DEFAULT VALUES RETURNING _position")
            b.execute("INSERT INTO rx DEFAULT VALUES")
            return position

        for source in SOURCES:
            for first, beyond, expected in CASES:
                position = write_twice()
                seen = a.execute(f"BEGIN; {first}").set_result(-1).fetchall()
                a.execute("SAVEPOINT s")
                position = position if CONTROL else write_twice()
                try:
                    sql = f"SELECT count(*) FROM {source.format(position + beyond)}"
                    [(got,)] = a.execute(sql)
                except psycopg.Error as error:
                    got = error.sqlstate
                wrong += differs(f"{first}; {sql}", got, 1 if CONTROL and not beyond else expected)
                if got == "55000":
                    a.execute("ROLLBACK TO s")
                    wrong += differs("its snapshot", a.execute(first).fetchall(), seen)
                    a.execute("COMMIT")
                else:
                    a.execute("ROLLBACK")
    return wrong


run(check)
