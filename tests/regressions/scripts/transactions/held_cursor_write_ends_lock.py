"""After a cursor WITH HOLD, a bulk UPDATE waits for, and ends, locks on rows that it does not write.

The UPDATE writes the even rows. CASE=many: one client holds 4,000 odd rows for 6 s, and nobody else wants them.
CASE=late: a client that has a lock elsewhere locks one odd row while the UPDATE waits for a short lock on an even one.
CONTROL=1 leaves the cursor out.
"""

import os
import threading
import time

import psycopg
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"


def case(c: Cluster, name: str) -> list[str]:
    db, holder, short = c.connect(), c.connect(), c.connect()
    wrong = []
    db.execute(f"CREATE TABLE {name} (k INT PRIMARY KEY, n INT)")
    db.execute(f"INSERT INTO {name} SELECT generate_series(0, 15999), 0")
    db.execute("SET daybook.wait_limit = '30s'")
    holder.execute("BEGIN")
    if name == "many":
        holder.execute("SELECT k FROM many WHERE k % 2 = 1 AND k < 8000 FOR UPDATE")
    else:
        holder.execute("SELECT k FROM other FOR UPDATE")
        short.execute("BEGIN; LOCK TABLE gate IN ACCESS SHARE MODE")

    def bulk() -> None:
        db.execute("BEGIN")
        if not CONTROL:
            db.execute("DECLARE c CURSOR WITH HOLD FOR SELECT 1")
        db.execute(f"UPDATE {name} SET n = 1 WHERE k % 2 = 0")
        db.execute("COMMIT")

    if name == "late":
        short.execute("SELECT k FROM late WHERE k = 100 FOR UPDATE")
    thread = threading.Thread(target=bulk)
    thread.start()
    try:
        if name == "late":
            time.sleep(1.5)
            holder.execute("SELECT k FROM late WHERE k = 5 FOR UPDATE")
            short.execute("ROLLBACK")
        thread.join(40)
        holder.execute("COMMIT")
    except psycopg.Error as error:
        wrong.append(
            f"{name}: nobody wanted the holder's rows, but it got {error.sqlstate} {error}"
        )
    thread.join()
    assert db.execute(f"SELECT sum(n) FROM {name}").fetchone() == (8000,)
    return wrong


def check() -> list[str]:
    with Cluster(lock_lease="2s") as c, c.connect() as db:
        db.execute("CREATE TABLE other (k INT PRIMARY KEY); CREATE TABLE gate (k INT)")
        db.execute("INSERT INTO other VALUES (1)")
        return [it for name in os.environ.get("CASE", "many late").split() for it in case(c, name)]


run(check)
