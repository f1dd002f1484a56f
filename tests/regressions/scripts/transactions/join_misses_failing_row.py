"""Two transactions both commit, though no order of them gives the results that they were shown.

A joins `doses` to `packs` on `10 / packs.size`, where one unused pack has size 0, and then writes an approval.
B sees no approval, and adds a dose of that pack. After B, A's query fails; after A, B would see the approval.
CONTROL=1 gives that pack the size 2, so that B's row is a plain match. A then gets 40001.
"""

import os

import psycopg
from rig import Cluster, run

SIZE = 2 if os.environ.get("CONTROL") == "1" else 0
QUERY = "SELECT count(*) FROM doses d JOIN packs p ON d.pack = p.id AND d.amount = 10 / p.size"


def check() -> list[str]:
    with Cluster() as c, c.connect() as a, c.connect() as b:
        a.execute(f"""
            CREATE TABLE doses (k INT PRIMARY KEY, pack INT, amount INT);
            INSERT INTO doses SELECT i, 1, i % 10 FROM generate_series(1, 5000) i;
            CREATE TABLE packs (id INT PRIMARY KEY, size INT); INSERT INTO packs VALUES (1, 5), (2, {SIZE});
            CREATE TABLE approvals (n BIGINT)""")
        try:
            a.execute("BEGIN")
            [(shown,)] = a.execute(QUERY).fetchall()
            b.execute("BEGIN")
            assert b.execute("SELECT count(*) FROM approvals").fetchall() == [(0,)]
            b.execute("INSERT INTO doses VALUES (9000, 2, 5); COMMIT")
            a.execute(f"INSERT INTO approvals VALUES ({shown})")
            a.execute("COMMIT")
        except (psycopg.errors.SerializationFailure, psycopg.errors.DivisionByZero):
            return []
        before = int(a.info.parameter_status("daybook.position")) - 1
        a.execute(f"SET daybook.as_of_position = {before}")
        try:
            [(true,)] = a.execute(QUERY).fetchall()
        except psycopg.errors.DivisionByZero as error:
            true = error.sqlstate
        return (
            []
            if true == shown
            else [f"it committed on {shown}, but just before its entry the query gives {true}"]
        )


run(check)
