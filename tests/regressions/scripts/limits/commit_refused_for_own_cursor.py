"""COMMIT gets 54000 for the memory of its own open cursor, though the projection has room.

Steps: query_memory_mib = 128, to be quick. A transaction opens a cursor that holds 52 MiB and calls a volatile function. It fetches a row, and inserts one.
Another session changes a row that the cursor read, which changes no result. Nothing else runs.
Expected: COMMIT succeeds, as before the change (P215). CONTROL=1 closes the cursor first.
"""

import os
import threading
import time

import psycopg
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"


def limit(c: Cluster) -> None:
    lines = [
        it for it in c.config.read_text().splitlines() if not it.startswith("query_memory_mib")
    ]
    lines.insert(lines.index("[settings]") + 1, f"query_memory_mib = {MIB}")
    c.config.write_text("\n".join(lines) + "\n")


def say(db, sql):
    try:
        got = db.execute(sql, prepare=False)
        return got.fetchall() if got.description else got.statusmessage
    except psycopg.Error as error:
        return f"{error.sqlstate} {str(error).splitlines()[0]}"


def start(work, *args):
    thread = threading.Thread(target=work, args=args, daemon=True)
    thread.start()
    return thread


MIB = 128


def check():
    with Cluster(before_start=limit) as c:
        other, db = c.connect(), c.connect()
        other.execute("""CREATE TABLE big (k INT PRIMARY KEY, v INT); CREATE TABLE s (k INT);
            INSERT INTO big SELECT g, g FROM generate_series(1, 52000) g""")
        db.execute("BEGIN")
        db.execute("""DECLARE c CURSOR FOR WITH m AS MATERIALIZED (SELECT repeat('x', 1000) || k s FROM big WHERE v > 0)
            SELECT s, (SELECT count(*) FROM m), pg_sleep(0) FROM m""")
        db.execute("FETCH 1 FROM c")
        db.execute("INSERT INTO s VALUES (1)")
        if CONTROL:
            db.execute("CLOSE c")
        other.execute("UPDATE big SET v = v + 1 WHERE k = 1")
        time.sleep(0.5)
        got = say(db, "COMMIT")
        return [] if got == "COMMIT" else [f"COMMIT got {got}"]


run(check)
