"""psqlODBC with its defaults repeats one INSERT INTO public.sales under its id. Each later insert into another table, public.notes,
gets 55000. Expected: they commit, being no part of a batch. CONTROL=1 leaves out the schema's name.
"""

import os
from contextlib import closing

import pyodbc
from psycopg.conninfo import conninfo_to_dict
from rig import Cluster, run

SCHEMA = "" if os.environ.get("CONTROL") == "1" else "public."


def check() -> list[str]:
    with Cluster() as c, c.connect() as admin:
        admin.execute("CREATE TABLE sales (k INT); CREATE TABLE notes (k INT)")
        given, wrong = conninfo_to_dict(c.conninfo()), []
        login = (
            f"Driver={{PostgreSQL Unicode}};Server=127.0.0.1;Port={given['port']};Database=db;"
            f"Uid={given['user']};Pwd={{{given['password']}}};SSLmode=require;CommLog=0"
        )
        with closing(pyodbc.connect(login, autocommit=True)) as db:
            for _ in range(2):
                db.execute("SET daybook.request_id = 'r'")
                db.execute(f"INSERT INTO {SCHEMA}sales VALUES (1)")
            for k in range(3):
                db.execute("SELECT count(*) FROM notes").fetchall()
                try:
                    db.execute(f"INSERT INTO {SCHEMA}notes VALUES (?)", k)
                except pyodbc.Error as error:
                    wrong.append(f"an insert into another table got {error.args[0]}")
        return wrong


run(check)
