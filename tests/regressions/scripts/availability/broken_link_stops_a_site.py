"""When only the link between two of three sites breaks, all three go on serving.

Steps: the sites have log1 and log2, log3 and log4, and log5, with a projection each. They are 12, 30 and 40 ms apart.
log1 leads. Its site loses the link to the second, and a client in each site writes and reads.
Expected: each is served within 3 s, and the lead then stays with log5. CONTROL=1 breaks nothing.
"""

import itertools
import os
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
from links import Linked
from rig import daybook, run

SITES = [("log1", "log2", "proj1"), ("log3", "log4", "proj2"), ("log5", "proj3")]
ROUND_TRIPS = {(0, 1): 0.012, (0, 2): 0.03, (1, 2): 0.04}
LONGEST_WAIT = 3
CONTROL = os.environ.get("CONTROL") == "1"


def routes(one: int, other: int) -> list[tuple[str, str]]:
    pairs = itertools.product(SITES[one], SITES[other])
    return [route for a, b in pairs for route in ((a, b), (b, a))]


def use(name: str, db: psycopg.Connection) -> list[str]:
    longest, end = 0.0, time.monotonic() + 6
    while (began := time.monotonic()) < end:
        try:
            db.execute("INSERT INTO rx VALUES (1)")
            db.execute("SELECT count(*) FROM rx")
        except psycopg.DatabaseError as error:
            return [f"a client of {name} got {error.sqlstate}"]
        longest = max(longest, time.monotonic() - began)
    print(f"{name}: the longest write and read took {longest:.2f} s")
    return [f"a client of {name} waited {longest:.1f} s"] * (longest > LONGEST_WAIT)


def check() -> list[str]:
    with Linked(5, 3) as c, ThreadPoolExecutor() as pool:
        for sites, round_trip in ROUND_TRIPS.items():
            for route in routes(*sites):
                c.links[route].delay = round_trip / 2
        clients = [c.connect(name) for name in c.projections]
        clients[0].execute("CREATE TABLE rx (dose INT)")
        time.sleep(3)
        daybook("lead", "log1", "--config", c.config).check_returncode()
        time.sleep(1)
        for route in routes(0, 1):
            c.links[route].is_held = not CONTROL
        wrong = [line for lines in pool.map(use, c.projections, clients) for line in lines]
        leader = c.leader()
        return wrong + [f"{leader} leads"] * (leader != "log5" and not CONTROL)


run(check)
