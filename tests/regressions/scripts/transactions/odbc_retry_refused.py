"""With psqlODBC's UseDeclareFetch=1 and autocommit off, a try reads the stock and the time, writes, handles an error, and loses its
connection. The stock changes. Each true retry then gets 22023 at its first write. CONTROL=1 leaves UseDeclareFetch off.
"""

import os
from contextlib import closing, suppress

import pyodbc
from psycopg.conninfo import conninfo_to_dict
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"


def attempt(login: str, commits: bool) -> str:
    with closing(pyodbc.connect(login, autocommit=True)) as db:
        db.execute("SET daybook.request_id = 'r'")
        db.autocommit = False
        try:
            db.execute("SELECT n FROM stock").fetchall()
            [(key,)] = db.execute("SELECT now()::text").fetchall()
            db.execute("INSERT INTO sales VALUES (?)", key)
            with suppress(pyodbc.IntegrityError):
                db.execute("INSERT INTO tags VALUES (1)")
            db.execute("INSERT INTO lines VALUES (?)", key)
            if not commits:
                return "cut"
            db.commit()
        except pyodbc.Error as error:
            print(error)
            return str(error.args[0])
        return "committed"


def check() -> list[str]:
    with Cluster() as c, c.connect() as admin:
        admin.execute("CREATE TABLE tags (k INT PRIMARY KEY); INSERT INTO tags VALUES (1)")
        admin.execute("CREATE TABLE stock (n INT); INSERT INTO stock VALUES (2)")
        admin.execute("CREATE TABLE sales (k TEXT); CREATE TABLE lines (k TEXT)")
        given = conninfo_to_dict(c.conninfo())
        login = (
            f"Driver={{PostgreSQL Unicode}};Server=127.0.0.1;Port={given['port']};Database=db;"
            f"Uid={given['user']};Pwd={{{given['password']}}};SSLmode=require;CommLog=0;"
            f"UseDeclareFetch={int(not CONTROL)}"
        )
        assert (first := attempt(login, False)) == "cut", first
        admin.execute("UPDATE stock SET n = 50")
        outcomes = []
        while len(outcomes) < 4 and "committed" not in outcomes:
            outcomes.append(attempt(login, True))
        print(outcomes)
        return [f"no try had failed, but the true retries got {outcomes}"] * (
            "committed" not in outcomes
        )


run(check)
