"""After `daybook lead`, FOR UPDATE NOWAIT gets 55P03 for a row that nobody holds.

Each client has a row of its own, which it locks with NOWAIT and gives back with ROLLBACK. CONTROL=1 moves no lead.
"""

import os
import threading
import time

import psycopg
from rig import Cluster, daybook, run

CONTROL = os.environ.get("CONTROL") == "1"
END = os.environ.get("END", "ROLLBACK")


def check() -> list[str]:
    with Cluster(logs=3, lock_lease="2s") as c, c.connect() as db:
        db.execute("CREATE TABLE t (k INT PRIMARY KEY); INSERT INTO t SELECT generate_series(0, 7)")
        stop, wrong = threading.Event(), []

        def client(key: int) -> None:
            with c.connect() as own:
                refused = []
                while not stop.is_set() or refused:
                    try:
                        own.execute("BEGIN")
                        own.execute(f"SELECT k FROM t WHERE k = {key} FOR UPDATE NOWAIT")
                        own.execute(END)
                        if refused:
                            span = refused[-1] - refused[0]
                            wrong.append(
                                f"row {key} has one client, who got 55P03 {len(refused)} times in {span:.2f} s"
                            )
                            return
                    except psycopg.Error as error:
                        refused += [time.monotonic()] * (error.sqlstate == "55P03")
                        own.execute("ROLLBACK")
                        time.sleep(0.02)

        clients = [threading.Thread(target=client, args=[key], daemon=True) for key in range(8)]
        for thread in clients:
            thread.start()
        for turn in range(15):
            time.sleep(0.5)
            if wrong:
                break
            if not CONTROL:
                daybook("lead", "--config", c.config, c.logs[turn % 3]).check_returncode()
        stop.set()
        for thread in clients:
            thread.join(30)
        return wrong


run(check)
