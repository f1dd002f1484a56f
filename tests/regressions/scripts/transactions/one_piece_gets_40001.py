"""A transaction that is sent in one piece gets 40001, if it has LOCK TABLE or NOWAIT after another statement.

Steps: no fault. Six clients each send, 100 times and as one message:
`BEGIN; UPDATE counter SET n = n + 1 WHERE id = 1 RETURNING n; <a lock>; COMMIT`. Each client's lock is on a table of its own.
Expected: no 40001. The client has seen nothing before the commit, and no lock is lost.
Got: more than half fail with 40001.
CONTROL=1 has a plain FOR UPDATE as the lock.
"""

import collections
import os
import threading

import psycopg
from rig import Cluster, run

LOCKS = ["LOCK TABLE {}", "SELECT * FROM {} FOR UPDATE NOWAIT"]
if os.environ.get("CONTROL") == "1":
    LOCKS = ["SELECT * FROM {} FOR UPDATE"]
CLIENTS = 6


def send(c: Cluster, number: int, lock: str, answers: list[str | None]) -> None:
    with c.connect(c.projections[number % 2]) as db:
        for _ in range(100):
            try:
                db.execute(
                    f"BEGIN; UPDATE counter SET n = n + 1 WHERE id = 1 RETURNING n; {lock.format(f'own_{number}')}; COMMIT",
                    prepare=False,
                )
                answers.append("committed")
            except psycopg.Error as error:
                answers.append(error.sqlstate)
                db.execute("ROLLBACK")


def check() -> list[str]:
    wrong = []
    with Cluster(logs=3, projections=2) as c, c.connect() as db:
        db.execute(
            "CREATE TABLE counter (id int PRIMARY KEY, n int); INSERT INTO counter VALUES (1, 0)"
        )
        for number in range(CLIENTS):
            db.execute(
                f"CREATE TABLE own_{number} (id int PRIMARY KEY); INSERT INTO own_{number} VALUES (1)"
            )
        for lock in LOCKS:
            answers = []
            clients = [
                threading.Thread(target=send, args=[c, number, lock, answers])
                for number in range(CLIENTS)
            ]
            for client in clients:
                client.start()
            for client in clients:
                client.join()
            counts = collections.Counter(answers)
            if len(answers) != 100 * CLIENTS or set(counts) - {"committed", "40001", "55P03"}:
                raise RuntimeError(f"other answers: {counts}")
            if counts["40001"]:
                wrong.append(
                    f"with {lock.format('t')}, {counts['40001']} of {len(answers)} transactions got 40001"
                )
    return wrong


run(check)
