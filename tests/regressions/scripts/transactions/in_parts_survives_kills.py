"""Two callers run one daybook.in_parts, beside a writer of its rows, while their projections and the leader are killed.

Each calls again on the other projection. Every row must be changed exactly once. CONTROL=1 kills nothing.
"""

import os
import threading
import time

import psycopg
from rig import Cluster, run, wait_for

ROWS = 400_000
CALL = "CALL daybook.in_parts(%s, %s)"
WORK = ("raise", "UPDATE rx SET n = n + 1")


def check() -> list[str]:
    with Cluster(logs=3, projections=3) as c:
        db, stop = c.connect("proj3"), threading.Event()
        db.execute("SET daybook.wait_limit = '60s'")
        db.execute("CREATE TABLE rx (id int PRIMARY KEY, n int, fills int)")
        db.execute(f"INSERT INTO rx SELECT generate_series(1, {ROWS}), 0, 0")
        told: list[object] = []
        fills = 0

        def call(turn: int) -> None:
            while not stop.is_set():
                try:
                    told.append(c.connect(f"proj{turn % 2 + 1}").execute(CALL, WORK).fetchall())
                    return
                except psycopg.Error as error:
                    if not (error.sqlstate or "08").startswith(("08", "40003", "57P", "YD003")):
                        told.append(error)
                        return
                    turn += 1
                    time.sleep(0.05)

        def fill(own: psycopg.Connection) -> None:
            nonlocal fills
            own.execute("SET daybook.wait_limit = '60s'")
            while not stop.is_set():
                own.execute(
                    "UPDATE rx SET fills = fills + 1 WHERE id = %s", [fills * 7919 % ROWS + 1]
                )
                fills += 1

        callers = [threading.Thread(target=call, args=(n,)) for n in range(2)]
        writer = threading.Thread(target=fill, args=(c.connect("proj3"),))
        for thread in [*callers, writer]:
            thread.start()

        def await_row(row: int) -> None:
            query = "SELECT 1 FROM rx WHERE id = %s AND n > 0"
            wait_for(f"row {row}", lambda: db.execute(query, [row]).fetchall())

        try:
            for fifth, victim in enumerate(["proj1", c.leader(), "proj2"], start=1):
                await_row(ROWS * fifth // 5)
                if os.environ.get("CONTROL") != "1":
                    c.kill(victim)
                    c.start(victim)
            for thread in callers:
                thread.join(120)
        finally:
            stop.set()
            writer.join()
        found = db.execute("SELECT n, count(*), sum(fills) FROM rx GROUP BY n").fetchall()
        if found != [(1, ROWS, fills)] or told != [[(ROWS,)]] * 2:
            return [f"after {fills} fills the rows are {found}, and the callers were told {told}"]
        return []


run(check)
