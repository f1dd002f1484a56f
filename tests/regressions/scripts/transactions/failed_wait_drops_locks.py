"""A transaction silently loses all of its locks when its wait for one more runs out.

Steps: no fault. A transaction locks `stock`. In a savepoint it asks for a row of a table that another client has locked, gets
YD003, and returns to the savepoint. A third client updates `stock`. The first commits.
Expected: the third waits, and the first commits: its lease is 60 s, and the leader and its projection are as before.
Got: the third commits at once, and the first gets 40001, "because their lease ran out or the leader changed".
CONTROL=1 asks with NOWAIT, and gets 55P03.
"""

import os
import time

import psycopg
from rig import Cluster, run

NOWAIT = "NOWAIT" if os.environ.get("CONTROL") == "1" else ""


def code(db: psycopg.Connection, sql: str) -> str | None:
    try:
        db.execute(sql)
    except psycopg.Error as error:
        return error.sqlstate or "a lost connection"
    return None


def check() -> list[str]:
    wrong = []
    with Cluster() as c, c.connect() as holder, c.connect() as second, c.connect() as third:
        holder.execute(
            "CREATE TABLE stock (id int PRIMARY KEY, on_hand int); INSERT INTO stock VALUES (1, 10)"
        )
        holder.execute("CREATE TABLE price (id int PRIMARY KEY); INSERT INTO price VALUES (1)")
        for db in holder, third:
            db.execute("SET daybook.wait_limit = '1s'")
        second.execute("BEGIN; LOCK TABLE price")
        holder.execute("BEGIN; LOCK TABLE stock")
        holder.execute("SAVEPOINT optional")
        if (refusal := code(holder, f"SELECT * FROM price FOR UPDATE {NOWAIT}")) not in (
            "YD003",
            "55P03",
        ):
            raise RuntimeError(f"the second lock gave {refusal}")
        holder.execute("ROLLBACK TO optional")
        time.sleep(0.2)
        if code(third, "UPDATE stock SET on_hand = 3") is None:
            wrong.append("another client wrote the locked table while its holder was open")
        if ended := code(holder, "COMMIT"):
            wrong.append(f"the holder's commit got {ended}")
    return wrong


run(check)
