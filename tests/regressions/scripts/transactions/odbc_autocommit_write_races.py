"""With psqlODBC's UseDeclareFetch=1, a write in autocommit can succeed and not be saved, if a busy table's result is open.

Steps, in autocommit, for up to 20 s: start to read a table that another session keeps updating, and insert into another.
Expected: each INSERT is saved, or fails.
Got: now and then neither. The update came between the INSERT and the driver's own COMMIT, whose 40001 it ignores.
In autocommit the write now gets 0A000 first. So it is also made in a block that SET LOCAL begins, where it meets the trigger.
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
            f"Driver={{PostgreSQL Unicode}};Server=127.0.0.1;Port={given['port']};Database=daybook;"
            f"Uid={given['user']};Pwd={{{given['password']}}};SSLmode=require;CommLog=0;UseDeclareFetch=1"
        )

        def update() -> None:
            with c.connect() as other:
                while not done.wait(0.05):
                    other.execute("UPDATE rx SET fills = fills + 1 WHERE id = 200")

        (writer := threading.Thread(target=update)).start()
        try:
            end, in_block = time.monotonic() + 20, True
            while time.monotonic() < end:
                in_block = not in_block
                with closing(pyodbc.connect(login, autocommit=True)) as db:
                    if in_block:
                        db.autocommit = False
                        db.execute("SET LOCAL daybook.reason = 'why'")
                    rows = db.execute("SELECT id, fills FROM rx")
                    rows.fetchone()
                    if CONTROL:
                        rows.close()
                    try:
                        db.execute("INSERT INTO reminders VALUES (1)")
                        if in_block:
                            db.commit()
                    except pyodbc.Error as error:
                        if error.args[0] == "0A000" and (in_block or CONTROL):
                            return [f"an INSERT whose commit would be heard got {error}"]
                        continue
                if not admin.execute("DELETE FROM reminders").rowcount:
                    return ["an INSERT succeeded, and its row does not exist"]
        finally:
            done.set()
            writer.join()
        return []


run(check)
