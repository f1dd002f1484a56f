"""ADD FOREIGN KEY beside heavy writes never ends, cannot be stopped, and commits after it was cancelled.

Steps: four clients keep updating an unrelated column of a table of 200,000 rows, 2,000 rows at a time. No row
breaks the key, and adding it to the quiet table takes 0.3 s. Add it with `statement_timeout = '3s'`. After 6 s
cancel it, after 9 s call pg_terminate_backend, and after 20 s stop the writers.
Expected: it commits, or fails alone with YD003 or 57014, within seconds (docs/schema.md, docs/transactions.md).
Got: it is still running after 20 s, through the timeout, the wait limit, the cancel and the termination. Once
the writers stop, the key is added.
"""

import threading
import time

import psycopg
from rig import Cluster, run

ROWS, WRITERS, BATCH = 200_000, 4, 2000


def keep_writing(db: psycopg.Connection, number: int, done: threading.Event) -> None:
    share, step = ROWS // WRITERS, 0
    while not done.is_set():
        first = number * share + step * BATCH % share
        db.execute("UPDATE fill SET n = n + 1 WHERE id >= %s AND id < %s", [first, first + BATCH])
        step += 1


def check() -> list[str]:
    with Cluster(projections=2) as c, c.connect() as admin:
        admin.execute("CREATE TABLE rx (id INT PRIMARY KEY)")
        admin.execute("CREATE TABLE fill (id INT PRIMARY KEY, rx INT, n INT)")
        admin.execute("INSERT INTO rx SELECT n FROM generate_series(0, %s - 1) n", [ROWS])
        admin.execute("INSERT INTO fill SELECT id, id * 7919 %% %s, 0 FROM rx", [ROWS])
        done, outcome = threading.Event(), []
        writers = [
            threading.Thread(target=keep_writing, args=(c.connect("proj2"), number, done))
            for number in range(WRITERS)
        ]
        owner = c.connect(options="-c statement_timeout=3s")
        [(pid,)] = owner.execute("SELECT pg_backend_pid()")

        def add_key() -> None:
            try:
                owner.execute(
                    "ALTER TABLE fill ADD CONSTRAINT known FOREIGN KEY (rx) REFERENCES rx"
                )
                outcome.append("success")
            except psycopg.DatabaseError as error:
                outcome.append(error.sqlstate or "a lost connection")

        adding = threading.Thread(target=add_key, daemon=True)
        try:
            for writer in writers:
                writer.start()
            time.sleep(1)
            adding.start()
            adding.join(6)
            if adding.is_alive():
                admin.execute("SELECT pg_cancel_backend(%s)", [pid])
                adding.join(3)
            if adding.is_alive():
                admin.execute("SELECT pg_terminate_backend(%s)", [pid])
                adding.join(11)
            is_stuck = adding.is_alive()
        finally:
            done.set()
            for writer in writers:
                writer.join()
        if not is_stuck:
            print(f"it ended with {outcome[0]}")
            return []
        adding.join(20)
        [(added,)] = admin.execute("SELECT count(*) FROM pg_constraint WHERE conname = 'known'")
        after = f"with {outcome[0]}, and {added} key added" if outcome else "not even 20 s later"
        return [
            f"it outlived its timeout, a cancel and a termination for 20 s; without load it ended {after}"
        ]


run(check)
