"""A lender's death fails no statement of its cache, even once the horizon has moved (P56, docs/caches.md).

Steps: a cache rests on a lender. A transaction and a cursor are open there. The horizon moves to 5, far below
their snapshots. The lender is killed. At once they go on, and other clients scan and write.
Expected: each waits, and gets a full projection's answer. CONTROL=1 leaves the horizon alone.
RETENTION=1 has a retention period move it instead.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
from caching import Caches
from rig import Cluster, run

FULL = ["proj1", "proj2", "proj3"]
SCAN = "SELECT count(*), md5(string_agg(note, '' ORDER BY id)) FROM late"
ROWS = "SELECT id, note FROM late ORDER BY id"


def rest_on_lender(c: Cluster, caches: Caches) -> str:
    with c.connect() as admin:
        admin.execute("SET daybook.wait_limit = '60s'")
        admin.execute("CREATE TABLE late (id INT PRIMARY KEY, fills INT, note TEXT)")
        admin.execute("INSERT INTO late SELECT id, fills, note FROM rx")
        admin.execute("CREATE TABLE tally (id INT PRIMARY KEY, n INT)")
        admin.execute("INSERT INTO tally SELECT id, 0 FROM generate_series(1, 20000) id")
        for _ in range(400):
            admin.execute("UPDATE tally SET n = n + id % 7 + 1")
    cache = caches.admit()
    c.start(cache)
    while " serving " not in c.output(cache).read_text().replace("is serving", ""):
        assert c.alive(cache)
        c.pause(cache)
        time.sleep(0.09)
        c.resume(cache)
        time.sleep(0.01)
    return cache


def judge(db: psycopg.Connection, sql: str, wanted: object) -> list[str]:
    began = time.monotonic()
    try:
        rows = db.execute(sql).fetchall()
    except psycopg.DatabaseError as error:
        return [f"{sql} got {error.sqlstate}: {error}"]
    print(f"{time.monotonic() - began:.1f} s: {sql}")
    return [f"{sql} answered wrongly"] * (rows != wanted)


def check() -> list[str]:
    with Cluster(projections=3) as c, ThreadPoolExecutor() as pool:
        caches = Caches(c)
        c.kill(*FULL)
        with caches.silence("head"):
            c.start(*FULL)
            c.settle()
            cache = rest_on_lender(c, caches)
            moves, by_period = os.environ.get("CONTROL") != "1", os.environ.get("RETENTION") == "1"
            if moves and by_period:
                c.connect().execute("CALL daybook.set_retention('15 seconds')")
            digest, rows = (c.connect().execute(sql).fetchall() for sql in (SCAN, ROWS))
            patient = "-c daybook.wait_limit=30s"
            reader, fetcher, scanner, writer = (c.connect(cache, options=patient) for _ in range(4))
            reader.execute("BEGIN; SELECT n FROM tally WHERE id = 1")
            fetcher.execute(f"BEGIN; DECLARE notes CURSOR FOR {ROWS}; FETCH 10 FROM notes")
            lender = caches.report(cache)["lender"]
            assert lender in FULL
            if moves and not by_period:
                c.connect().execute("CALL daybook.advance_horizon(5)")
            c.kill(lender)
            cases = [
                (reader, SCAN, digest),
                (fetcher, "FETCH ALL FROM notes", rows[10:]),
                (scanner, SCAN, digest),
                (
                    writer,
                    "UPDATE late SET fills = 1 WHERE id = 19000 RETURNING id, note",
                    [rows[18999]],
                ),
            ]
            outcomes = [pool.submit(judge, *case) for case in cases]
            return [line for outcome in outcomes for line in outcome.result()]


run(check)
