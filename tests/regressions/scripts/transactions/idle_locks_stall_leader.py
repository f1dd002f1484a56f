"""One idle transaction that has locked many rows stops the writers of every other table.

Steps: a role with rights on one table locks rows of it with SELECT ... FOR UPDATE, 4,096 at a time, and stays idle. Nobody
wants those rows. Another client updates and locks a row of another table. (1) Three log replicas, 16,384 rows.
(2) One log replica, 262,144 rows.
Expected: the other client does not notice. A refusal of the locks (54000) is right too.
Got: (1) the leader is voted out as slow, which ends every lock in the cluster. (2) Each write takes about a second, and
FOR UPDATE on the other table gets YD003, for as long as the transaction stays open.
"""

import time

import psycopg
from rig import Cluster, run


def prepare(c: Cluster, rows: int) -> psycopg.Connection:
    with c.connect() as admin:
        admin.execute(
            "CREATE TABLE own (id int PRIMARY KEY); CREATE TABLE other (id int PRIMARY KEY, n int)"
        )
        admin.execute(
            f"INSERT INTO own SELECT generate_series(0, {rows - 1}); INSERT INTO other VALUES (1, 0)"
        )
        admin.execute(
            "CREATE ROLE clerk LOGIN PASSWORD 'a long password'; GRANT SELECT, UPDATE ON own TO clerk"
        )
        admin.execute("ALTER ROLE clerk SET daybook.lock_lease = '2s'")
    time.sleep(1)
    return c.connect(user="clerk", password="a long password")


def lock(clerk: psycopg.Connection, rows: int) -> None:
    clerk.execute("BEGIN")
    for first in range(0, rows, 4096):
        try:
            clerk.execute(
                f"SELECT id FROM own WHERE id >= {first} AND id < {first + 4096} FOR UPDATE"
            )
        except psycopg.Error:
            return


def writes(db: psycopg.Connection, seconds: float) -> int:
    until, count = time.monotonic() + seconds, 0
    while time.monotonic() < until:
        db.execute("UPDATE other SET n = n + 1 WHERE id = 1")
        count += 1
    return count


def check() -> list[str]:
    wrong = []
    with Cluster(logs=3, lock_lease="2s") as c, c.connect() as other:
        clerk = prepare(c, 16_384)
        writes(other, 2)
        leader = c.leader()
        lock(clerk, 16_384)
        writes(other, 5)
        if c.leader() != leader:
            wrong.append(f"16,384 idle locks had {leader} voted out")
    with Cluster(lock_lease="2s") as c, c.connect() as other:
        clerk = prepare(c, 262_144)
        before = writes(other, 2)
        lock(clerk, 262_144)
        time.sleep(2.5)
        if (after := writes(other, 2)) * 20 < before:
            wrong.append(
                f"another table took {after} writes in 2 s beside the idle locks, and {before} before"
            )
        try:
            other.execute("SELECT n FROM other WHERE id = 1 FOR UPDATE")
        except psycopg.Error as error:
            wrong.append(f"FOR UPDATE of a row that nobody holds got {error.sqlstate}")
    return wrong


run(check)
