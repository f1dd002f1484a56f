"""A locking query, between a stored error and ROLLBACK, frees a request that has failed."""

import os

import psycopg
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"


def say(db, sql):
    try:
        db.execute(sql)
    except psycopg.Error as error:
        return error.sqlstate
    return "ok"


def check():
    wrong = []
    with Cluster() as c:
        a, b = c.connect(), c.connect()
        a.prepare_threshold = None
        b.execute("CREATE TABLE t (k INT PRIMARY KEY); CREATE TABLE o (k INT PRIMARY KEY, v INT)")
        b.execute("INSERT INTO o VALUES (1, 0)")
        for k, query in enumerate(["SELECT v FROM o FOR UPDATE"]):

            def attempt(between, k=k):
                a.execute(f"BEGIN; SET LOCAL daybook.request_id = 'r{k}'; SAVEPOINT s")
                first = say(a, f"INSERT INTO t VALUES ({k})")
                if first == "ok":
                    return first, say(a, "COMMIT")
                a.execute("ROLLBACK TO s")
                b.execute("UPDATE o SET v = v + 1")
                second = say(a, between)
                a.execute("ROLLBACK")
                return first, second

            query = "SELECT v FROM o" if CONTROL else query
            b.execute(f"INSERT INTO t VALUES ({k})")
            tries = [attempt(query)]
            b.execute(f"DELETE FROM t WHERE k = {k}")
            tries += [attempt(query), attempt(query)]
            print(query, tries)
            if b.execute(f"SELECT 1 FROM t WHERE k = {k}").fetchall():
                wrong.append(f"{query}: a request that failed and rolled back is saved: {tries}")
    return wrong


run(check)
