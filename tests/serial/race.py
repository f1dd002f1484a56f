"""Races transactions while leaders are killed and nodes paused. Then it runs those that committed one
at a time, in the log's order, on a second cluster. Every result and every version must be the same."""

import argparse
import logging
import re
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from random import Random

from rig import Cluster, daybook
from sending import FORMS, Connection, Outcome, Request, attempt
from statements import COLUMNS, Workload, index_change

CLIENTS = 14
TAG = re.compile(rb"tag-\d+-\d+\.")


def connect(cluster: Cluster, is_shop: bool = False, node: str = "proj1") -> Connection:
    login = {"user": "shop", "password": "pw"} if is_shop else {}
    return cluster.connect(node, **login, options="-c daybook.wait_limit=20s")


def is_shop(client: int) -> bool:
    return client % 5 == 4


def work(db: Connection, workload: Workload, client: int, seed: int, end: float) -> list[Outcome]:
    random = Random(seed * 100 + client)
    done: list[Outcome] = []
    while time.monotonic() < end and not db.closed:
        if client == 0:
            time.sleep(random.random() * 2)
            attempt(db, Request("index", False, "simple", [index_change(random)]))
            continue
        statements = workload.transaction(random, may_alter=client == 1, is_bulk=client < 5)
        tag = f"tag-{client}-{len(done)}."
        done.append(attempt(db, Request(tag, is_shop(client), random.choice(FORMS), statements)))
        time.sleep(random.random() * 0.02)
    return done


def disturb(cluster: Cluster, random: Random) -> None:
    match random.randrange(4):
        case 0:
            leader = cluster.leader()
            cluster.kill(leader)
            cluster.start(leader)
        case 1:
            daybook("lead", random.choice(cluster.logs), "--config", cluster.config)
        case _:
            node = random.choice(list(cluster.ports))
            cluster.pause(node)
            time.sleep(random.choice([0.1, 0.7, 1.3]))
            cluster.resume(node)


def race(cluster: Cluster, workload: Workload, seed: int, seconds: float) -> list[Outcome]:
    clients = [connect(cluster, is_shop(n), f"proj{n % 2 + 1}") for n in range(CLIENTS)]
    random, end = Random(seed), time.monotonic() + seconds
    with ThreadPoolExecutor(CLIENTS) as pool:
        jobs = [pool.submit(work, db, workload, n, seed, end) for n, db in enumerate(clients)]
        while time.monotonic() < end - 3:
            time.sleep(random.random() * 3)
            disturb(cluster, random)
        return [outcome for job in jobs for outcome in job.result()]


def entries(db: Connection) -> dict[str, int]:
    """The position of each request that wrote. An entry that only proves a lock ends with its reason."""
    log = db.execute("SELECT position, bytes FROM daybook.log", binary=True)
    found = ((at, TAG.search(entry[:120]), len(entry)) for at, entry in log)
    return {tag[0].decode(): at for at, tag, length in found if tag and tag.end() < length}


def versions(db: Connection, table: str) -> Counter[str]:
    rows = db.execute(f"SELECT {COLUMNS[table]}, _op, _reason FROM history('{table}')")
    return Counter(map(repr, rows))


def first_difference(raced: Connection, alone: Cluster, outcomes: list[Outcome]) -> str | None:
    wrote = entries(raced)
    for it in outcomes:
        at = wrote.get(it.request.tag)
        if it.code == "40003":
            it.position = at or 0
        if it.code[:2] in ("XX", "lo") or at not in (None, it.position):
            return f"the log has it at {at}, but its client got {it}"
    connections = [connect(alone), connect(alone, is_shop=True)]
    committed = [it for it in outcomes if it.position]
    for it in sorted(committed, key=lambda it: (it.position, it.request.tag not in wrote)):
        form = "savepoints" if it.request.form == "savepoints" else "simple"
        again = attempt(connections[it.request.is_shop], replace(it.request, form=form))
        if again.code or (not it.code and again.results != it.results):
            return f"{it}, but alone {again.code or again.results}"
    for table in COLUMNS:
        first, second = versions(raced, table), versions(connections[0], table)
        if first != second:
            return f"{table} has {[*first - second][:4]}, but alone {[*second - first][:4]}"
    return None if wrote else "nothing was written"


def check(seed: int, seconds: float) -> bool:
    workload = Workload(Random(seed))
    with Cluster(3, 2) as cluster, Cluster() as alone:
        for db in connect(cluster), connect(alone):
            for sql in workload.schema:
                db.execute(sql)
        outcomes = race(cluster, workload, seed, seconds)
        cluster.settle()
        wrong = first_difference(connect(cluster), alone, outcomes)
    codes = Counter(it.code or "ok" for it in outcomes)
    print(f"seed {seed}, {workload.rows} rows: {dict(codes)}: {wrong or 'the same'}", flush=True)
    return not wrong


def main() -> int:
    parser = argparse.ArgumentParser(prog="tests/serial/run", description=__doc__)
    parser.add_argument("seeds", nargs="*", type=int, default=[1, 2, 5])
    parser.add_argument("--seconds", type=float, default=10, help="of racing, for each seed")
    given = parser.parse_args()
    logging.disable(logging.WARNING)
    return min(1, sum(not check(seed, given.seconds) for seed in given.seeds))


if __name__ == "__main__":
    sys.exit(main())
