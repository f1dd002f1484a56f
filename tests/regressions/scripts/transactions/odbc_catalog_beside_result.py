"""With psqlODBC's UseDeclareFetch=1, asking about a table beside an open result fails, and ends that result.

Steps: read the first row of a table. Ask the driver for columns, keys or indexes, for which it first asks the current schema.
Expected: the same answers as with no result open, and the rest of the rows.
Got: HY000, and then 25P02.
CONTROL=1 opens the result afterwards.
"""

import os
from collections.abc import Callable
from contextlib import closing

import pyodbc
from psycopg.conninfo import conninfo_to_dict
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"
QUESTIONS: dict[str, tuple[Callable[[pyodbc.Cursor], pyodbc.Cursor], int]] = {
    "tables": (lambda it: it.tables("fill"), 1),
    "columns": (lambda it: it.columns("fill"), 2),
    "the primary key": (lambda it: it.primaryKeys("fill"), 1),
    "foreign keys": (lambda it: it.foreignKeys("rx"), 1),
    "indexes": (lambda it: it.statistics("fill"), 1),
}


def check() -> list[str]:
    with Cluster() as c, c.connect() as admin:
        admin.execute("""CREATE TABLE rx (id int PRIMARY KEY); INSERT INTO rx SELECT generate_series(1, 250);
            CREATE TABLE fill (id int PRIMARY KEY, rx int REFERENCES rx)""")
        given, wrong = conninfo_to_dict(c.conninfo()), []
        login = (
            f"Driver={{PostgreSQL Unicode}};Server=127.0.0.1;Port={given['port']};Database=daybook;"
            f"Uid={given['user']};Pwd={{{given['password']}}};SSLmode=require;CommLog=0;UseDeclareFetch=1"
        )
        for autocommit in True, False:
            for name, (ask, count) in QUESTIONS.items():
                with closing(pyodbc.connect(login, autocommit=autocommit)) as db:
                    try:
                        rows = None if CONTROL else db.execute("SELECT id FROM rx")
                        with closing(db.cursor()) as other:
                            found = len(ask(other).fetchall())
                        got = found, len((rows or db.execute("SELECT id FROM rx")).fetchall())
                        wrong += [f"{name}: {got} rows"] * (got != (count, 250))
                    except pyodbc.Error as error:
                        wrong.append(f"{name}: {error}")
        return wrong


run(check)
