"""A leader that freezes just after a large transaction has committed stops every client for seconds.

Steps: five log replicas. One INSERT of 60 MB commits, and is applied. Then the leader alone freezes
(SIGSTOP, as a power cut or a cut cable would look), and two clients each send one small request.
Expected: both are answered, as they are in 0.2 s without that INSERT. Four replicas are healthy and idle.
docs/failover.md gives a timeout of 550 ms for a large entry, and tests/faults/README.md says that one sick
node fails nobody else's request.
Got: no election for about 7 s. The write gets 40003 and the read YD003, at the wait limit.
"""

import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
from rig import Cluster, run


def attempt(db: psycopg.Connection, sql: str) -> list[str]:
    began = time.monotonic()
    try:
        db.execute(sql.encode())
    except psycopg.DatabaseError as error:
        return [f"{sql}: {error.sqlstate} after {time.monotonic() - began:.1f} s"]
    print(f"{sql}: answered after {time.monotonic() - began:.2f} s")
    return []


def check() -> list[str]:
    with Cluster(logs=5) as c, c.connect() as writer, c.connect() as reader:
        writer.execute("CREATE TABLE scans (id INT PRIMARY KEY, body TEXT)")
        writer.execute("CREATE TABLE rx (id INT PRIMARY KEY)")
        leader = c.leader()
        writer.execute(
            "INSERT INTO scans SELECT n, repeat('x', 1000000) FROM generate_series(1, 60) n"
        )
        writer.execute("SELECT 1")
        c.pause(leader)
        frozen = time.monotonic()
        with ThreadPoolExecutor() as pool:
            ends = pool.map(
                attempt, (writer, reader), ("INSERT INTO rx VALUES (1)", "SELECT * FROM rx")
            )
            wrong = [line for end in ends for line in end]
        reader.execute("SET daybook.wait_limit = '30s'")
        reader.execute("SELECT 1")
        print(
            f"the cluster answered again {time.monotonic() - frozen:.1f} s after the leader froze"
        )
        return wrong


run(check)
