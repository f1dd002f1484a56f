"""With psqlODBC's UseDeclareFetch=1, a write in autocommit can succeed and not be saved, if a busy table's result is open.

Steps, in autocommit, for up to 20 s: start to read a table that another session keeps updating, and insert into another.
Expected: each INSERT is saved, or fails.
Got: now and then neither. The update came between the INSERT and the driver's own COMMIT, whose 40001 it ignores.
CONTROL=1 closes the result before the INSERT.
"""

import os
import threading
import time
from contextlib import closing

import pyodbc
from psycopg.conninfo import conninfo_to_dict
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"


def check() -> list[str]:
    with Cluster() as c, c.connect() as admin:
        admin.execute(
            "CREATE TABLE rx (id INT PRIMARY KEY, fills INT); CREATE TABLE reminders (id INT)"
        )
        admin.execute("INSERT INTO rx SELECT n, 0 FROM generate_series(1, 250) n")
        given, done = conninfo_to_dict(c.conninfo()), threading.Event()
        login = (
            f"Driver={{PostgreSQL Unicode}};Server=127.0.0.1;Port={given['port']};Database=db;"
            f"Uid={given['user']};Pwd={{{given['password']}}};SSLmode=require;CommLog=0;UseDeclareFetch=1"
        )

        def update() -> None:
            with c.connect() as other:
                while not done.wait(0.05):
                    other.execute("UPDATE rx SET fills = fills + 1 WHERE id = 200")

        (writer := threading.Thread(target=update)).start()
        try:
            end = time.monotonic() + 20
            while time.monotonic() < end:
                with closing(pyodbc.connect(login, autocommit=True)) as db:
                    rows = db.execute("SELECT id, fills FROM rx")
                    rows.fetchone()
                    if CONTROL:
                        rows.close()
                    try:
                        db.execute("INSERT INTO reminders VALUES (1)")
                    except pyodbc.Error:
                        continue
                if not admin.execute("DELETE FROM reminders").rowcount:
                    return ["an INSERT in autocommit succeeded, and its row does not exist"]
        finally:
            done.set()
            writer.join()
        return []


run(check)
