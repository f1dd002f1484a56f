"""The log is down while 520 large commits wait on a projection, which meets a damaged file. The log returns, so that it
empties its store, and stalls for a moment in the replay. Expected (P1, P2): a table that nobody touched keeps its rows. Got: the
sweeper of dropped tables deletes them all, through the log. CONTROL=1 has 400 commits wait.
"""

import contextlib
import json
import os
import resource
import time
import urllib.error
import urllib.request
from concurrent.futures import ThreadPoolExecutor

import psycopg
from rig import Cluster, run

WRITERS = 400 if os.environ.get("CONTROL") == "1" else 520
WAIT_LIMIT = 12
os.environ.setdefault("DAYBOOK_THREADS", "1")


def health(c: Cluster) -> dict:
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    try:
        return json.load(opener.open(f"http://127.0.0.1:{c.ports['proj1']}/health", timeout=10))
    except urllib.error.HTTPError as not_serving:
        return json.load(not_serving)


def position(db: psycopg.Connection) -> int:
    return int(db.info.parameter_status("daybook.position"))


def check() -> list[str]:
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    with Cluster() as c:
        db = c.connect()
        for table in "dropped_last", "rx", "dropped_first", "scans":
            db.execute(f"CREATE TABLE {table} (id int PRIMARY KEY, body bytea)")
        db.execute("INSERT INTO rx SELECT generate_series(1, 1000), 'dose'")
        db.execute("DROP TABLE dropped_first")
        db.execute(f"CALL daybook.advance_horizon({position(db)})")
        first = position(db)
        for n in range(200):
            db.execute("INSERT INTO scans VALUES (%s, %s)", (n, os.urandom(1 << 20)))
        db.execute("DROP TABLE dropped_last")
        last = position(db)

        def begin(n: int) -> psycopg.Connection:
            writer = c.connect()
            writer.execute(f"SET daybook.wait_limit = '{WAIT_LIMIT}s'")
            writer.execute("BEGIN")
            writer.execute("INSERT INTO scans VALUES (%s, %s)", (1000 + n, bytes(1_050_000)))
            return writer

        with ThreadPoolExecutor(4) as pool:
            writers = list(pool.map(begin, range(WRITERS)))
        time.sleep(2)
        db.execute("SET daybook.wait_limit = '100ms'")

        c.kill("log1")
        time.sleep(0.3)
        expiry = time.monotonic() + WAIT_LIMIT
        for writer in writers:
            writer.pgconn.send_query(b"COMMIT")
        time.sleep(2.5)
        print("threads:", len(os.listdir(f"/proc/{c.processes['proj1'].pid}/task")))
        for file in (c.dir / "proj1").glob("*.run"):
            with contextlib.suppress(OSError), file.open("r+b") as run_file:
                for offset in range(100, file.stat().st_size, 1 << 19):
                    run_file.seek(offset)
                    run_file.write(b"damage")
        with contextlib.suppress(psycopg.Error):
            db.execute("SELECT id FROM scans WHERE id = 7")

        c.start("log1")
        while not first < health(c)["replayed_position"] < last:
            assert time.monotonic() < expiry, "the commits ended before the replay began"
            time.sleep(0.002)
        c.pause("log1")
        time.sleep(max(0, expiry - time.monotonic()) + 3)
        stalled = health(c)["replayed_position"]
        assert first < stalled < last, (first, stalled, last)
        c.resume("log1")
        c.settle()
        time.sleep(4)
        with c.connect() as db:
            (rows,) = db.execute("SELECT count(*) FROM rx").fetchone()
            history = db.execute(
                "SELECT _op, _actor, _reason, count(*) FROM history('rx', daybook.horizon()) GROUP BY 1, 2, 3"
            )
            print(history.fetchall())
        return [f"rx has {rows} rows of the 1000 that were acknowledged"] if rows != 1000 else []


run(check)
