"""With psqlODBC as installed, writes are lost though no call at all fails, if another session changes the schema or the log is away.

Steps, with autocommit off and one cursor: a prepared write; another session changes the schema (below), or the log is away for
over ten seconds; the application closes its cursor, and commits.
Expected: the row is saved, or some call fails.
Got: no error, and the write is missing.
To free a prepared statement the driver sends `SAVEPOINT; DEALLOCATE; RELEASE`, and ignores the answer. That SAVEPOINT gets the
error, and COMMIT then answers with the tag ROLLBACK and no error.
CONTROL=1 leaves out the schema change and the pause.
"""

import os
import time
from contextlib import closing

import pyodbc
from psycopg.conninfo import conninfo_to_dict
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"
SELL = "UPDATE stock SET n = n - 1 WHERE id = 1"
# Whether the transaction first reads the stock that another then sells, and the trigger.
CASES = [
    (False, "ALTER TABLE dispensings ALTER note TYPE VARCHAR(40)"),
    (True, "CREATE TABLE unrelated (a INT)"),
    (False, "a pause of the log"),
]


def check() -> list[str]:
    with Cluster(logs=3) as c:
        other, given, wrong = c.connect(), conninfo_to_dict(c.conninfo()), []
        other.execute(
            "CREATE TABLE stock (id INT PRIMARY KEY, n INT); INSERT INTO stock VALUES (1, 50)"
        )
        other.execute("CREATE TABLE dispensings (id INT PRIMARY KEY, note VARCHAR(20))")
        login = (
            f"Driver={{PostgreSQL Unicode}};Server=127.0.0.1;Port={given['port']};Database=daybook;"
            f"Uid={given['user']};Pwd={{{given['password']}}};SSLmode=require;CommLog=0"
        )
        for reads, trigger in CASES:
            away = c.logs[:2] if "pause" in trigger and not CONTROL else []
            try:
                with closing(pyodbc.connect(login)) as db:
                    db.execute("SET daybook.wait_limit = '1s'")
                    cursor = db.cursor()
                    if reads:
                        cursor.execute("SELECT n FROM stock WHERE id = ?", 1).fetchall()
                    cursor.execute("INSERT INTO dispensings VALUES (?, ?)", 1, "first")
                    other.execute(SELL)
                    if away:
                        c.pause(*away)
                        time.sleep(11)
                    elif not CONTROL:
                        other.execute(trigger.encode())
                    cursor.close()
                    db.commit()
                is_told = False
            except pyodbc.Error:
                is_told = True
            c.resume(*away)
            c.settle()
            if not other.execute("DELETE FROM dispensings").rowcount and not is_told:
                wrong.append(f"beside {trigger}: no call failed, and the row was not saved")
        return wrong


run(check)
