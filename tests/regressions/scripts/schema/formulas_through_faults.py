"""Partial indexes, generated columns, enums and domains hold while nodes fail under load.

Steps: clients add to busy rows and change their states, beside the build of an index. The leader is killed, the next one
paused, and the building projection killed and started with an empty folder.
Expected: no confirmed increment is lost, every version keeps every rule, and each index gives what a scan does.
"""

import contextlib
import random
import shutil
import threading
from concurrent.futures import ThreadPoolExecutor

import psycopg
from rig import Cluster, run, wait_for

SCHEMA = """
CREATE TYPE state AS ENUM ('open', 'done'); CREATE DOMAIN tally int DEFAULT 0 NOT NULL CHECK (VALUE >= 0);
CREATE TABLE rx (id int PRIMARY KEY, state state DEFAULT 'done', a tally, b tally,
  total int GENERATED ALWAYS AS (a + b) STORED);
CREATE UNIQUE INDEX one_open ON rx ((id % 5)) WHERE state = 'open';
INSERT INTO rx SELECT generate_series(1, 200000)"""
BUILD = "CREATE INDEX IF NOT EXISTS even ON rx ((a + b), (-id)) WHERE a % 2 = 0"
UNFINISHED = "SELECT 1 FROM pg_index WHERE NOT indisvalid"
BROKEN = {
    "a stale generated column": "SELECT id FROM history('rx') WHERE total <> a + b",
    "two open rows at one position": """
        WITH v AS (SELECT id % 5 AS part, _position AS since, _until AS until FROM history('rx') WHERE state = 'open')
        SELECT since FROM (SELECT *, lead(since) OVER (PARTITION BY part ORDER BY since) AS next FROM v) w
        WHERE next < coalesce(until, next + 1)""",
}
LOOKUPS = {"one_open": "state = 'open' AND id % 5 >= 0", "even": "a % 2 = 0 AND a + b > 0"}


def write(c: Cluster, name: str, outcomes: list[bool], stop: threading.Event) -> None:
    """Notes True for each increment that is confirmed, and False for each that is in doubt."""
    while not stop.wait(0.05):
        with contextlib.suppress(psycopg.OperationalError), c.connect(name) as db:
            while not stop.is_set() and not db.closed:
                column = random.choice("ab")
                more = random.choice(["", "", ", state = 'open'", ", state = 'done'"])
                sql = f"UPDATE rx SET {column} = {column} + 1{more} WHERE id = %s"
                try:
                    db.execute(sql, [random.randint(1, 40)])
                    outcomes.append(True)
                except psycopg.errors.UniqueViolation:
                    continue
                except psycopg.Error:
                    outcomes.append(False)


def cause_faults(c: Cluster, pool: ThreadPoolExecutor, outcomes: list[bool]) -> None:
    def await_writes() -> None:
        goal = sum(outcomes) + 300
        wait_for("more writes", lambda: sum(outcomes) > goal)

    await_writes()
    with c.connect() as db:
        build = pool.submit(c.connect("proj2").execute, BUILD)
        wait_for("the build", lambda: db.execute(UNFINISHED).fetchall() or build.done())
        leader = c.leader()
        c.kill("proj2", leader)
        await_writes()
        shutil.rmtree(c.dir / "proj2")
        c.start("proj2", leader)
        c.settle()
        c.pause(leader := c.leader())
        await_writes()
        c.resume(leader)
        db.execute(BUILD)
    await_writes()


def check() -> list[str]:
    wrong: list[str] = []
    outcomes: list[bool] = []
    with Cluster(logs=3, projections=2) as c, ThreadPoolExecutor(9) as pool:
        c.connect().execute(SCHEMA)
        stop = threading.Event()
        writers = [pool.submit(write, c, name, outcomes, stop) for name in c.projections * 3]
        try:
            cause_faults(c, pool, outcomes)
        finally:
            stop.set()
        for writer in writers:
            writer.result()
        print(f"{sum(outcomes)} of {len(outcomes)} increments were confirmed")
        for name in c.projections:
            db = c.connect(name)
            [(total,)] = db.execute("SELECT sum(total) FROM rx")
            if not sum(outcomes) <= total <= len(outcomes):
                wrong.append(f"{name} has {total} increments")
            wrong += [f"{name} has {it}" for it, sql in BROKEN.items() if db.execute(sql).rowcount]
            for index, where in LOOKUPS.items():
                by_index, by_scan = (
                    f"SELECT * FROM rx WHERE {it}" for it in (where, f"coalesce({where}, false)")
                )
                assert index in str(db.execute(f"EXPLAIN {by_index}").fetchall())
                if db.execute(by_index).fetchall() != db.execute(by_scan).fetchall():
                    wrong.append(f"on {name}, {index} and a scan differ")
    return wrong


run(check)
