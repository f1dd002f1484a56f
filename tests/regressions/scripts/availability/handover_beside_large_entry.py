"""`daybook lead` beside one large transaction fails no request.

Steps: five log replicas and four projections, each with a small writer and a reader. A transaction of 60 MB
commits twice. The lead moves while the followers get the entry, and then while the projections do.
Expected: no error, and every row once. CONTROL=1 leaves the lead where it is.
"""

import os
import re
import threading
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor

import psycopg
from rig import Cluster, daybook, run

ROW_BYTES, ROWS = 15_000_000, 4


def sent_bytes(c: Cluster, name: str) -> float:
    with urllib.request.urlopen(f"http://127.0.0.1:{c.ports[name]}/metrics", timeout=10) as page:
        return float(re.findall(rb"(?m)^daybook_peer_sent_bytes_total (.*)", page.read())[0])


def check() -> list[str]:
    wrong: set[str] = set()
    done = threading.Event()

    def bystander(name: str, sql: bytes) -> float:
        longest = 0.0
        with c.connect(name) as db:
            while not done.wait(0.05):
                began = time.monotonic()
                try:
                    db.execute(sql)
                except psycopg.DatabaseError as error:
                    wrong.add(f"on {name}, {sql.decode()} got {error}")
                longest = max(longest, time.monotonic() - began)
        return longest

    def prepare() -> tuple[str, list[str]]:
        db.execute("BEGIN")
        for _ in range(ROWS):
            db.execute("INSERT INTO scans VALUES (%b)", [os.urandom(ROW_BYTES)])
        leader = c.leader()
        return leader, [name for name in c.logs if name != leader]

    def await_everywhere(entries: int) -> None:
        for name in c.projections:
            with c.connect(name) as other:
                count = other.execute("SELECT count(*) FROM scans").fetchone()
            if count != (entries * ROWS,):
                wrong.add(f"{name} has {count} rows after {entries} transactions")

    def with_a_handover(entries: int, is_committed: bool) -> None:
        leader, followers = prepare()
        senders = followers if is_committed else [leader]
        goal = sum(sent_bytes(c, name) for name in senders) + ROW_BYTES
        commit = pool.submit(db.execute, "COMMIT")
        while not commit.done() and sum(sent_bytes(c, name) for name in senders) < goal:
            time.sleep(0.005)
        heir = leader if os.environ.get("CONTROL") == "1" else followers[0]
        if (led := daybook("lead", "--config", c.config, heir)).returncode:
            wrong.add(f"lead failed: {led.stderr}")
        commit.result()
        await_everywhere(entries)

    with Cluster(logs=5, projections=4) as c, c.connect() as db, ThreadPoolExecutor(9) as pool:
        db.execute("CREATE TABLE scans (body BYTEA)")
        db.execute("CREATE TABLE rx (n INT)")
        requests = (b"INSERT INTO rx VALUES (1)", b"SELECT count(*) FROM rx")
        others = [pool.submit(bystander, name, sql) for name in c.projections for sql in requests]
        try:
            with_a_handover(1, is_committed=False)
            with_a_handover(2, is_committed=True)
        finally:
            done.set()
        print(f"the longest small request took {max(it.result() for it in others):.2f} s")
    return sorted(wrong)


run(check)
