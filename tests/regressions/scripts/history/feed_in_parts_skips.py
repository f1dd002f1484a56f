"""The manual's way to take the change feed in parts skips changes when the backlog ends.

Steps: docs/change-feed.md said to add `WHERE position <= p` and "go on from `p`". A follower does as the manual now
says, in steps of 100 positions, beside a writer. On YD001 it does what the error says, and asks again later.
Expected: every change once (P40).
Got, by the old recipe: the part that passes the commit point is answered short, and going on from its p skips the rest.

Run it from the checkout, since it takes the recipe from the manual.
"""

import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psycopg
from rig import Cluster, run

RECIPES = {"go on from `p`": False, "go on from the smaller of `p` and `daybook.position`": True}
ROWS, STEP = 1000, 100


def write(c: Cluster, ids: range) -> None:
    with c.connect() as db:
        for n in ids:
            db.execute("INSERT INTO rx VALUES (%s)", [n])
            time.sleep(0.002)


def check() -> list[str]:
    manual = " ".join(Path("docs/change-feed.md").read_text().split())
    [takes_smaller] = [smaller for words, smaller in RECIPES.items() if words in manual]
    with Cluster() as c, c.connect() as db, ThreadPoolExecutor() as pool:
        db.execute("CREATE TABLE rx (id INT PRIMARY KEY); CREATE TABLE other (id INT PRIMARY KEY)")
        after = int(db.info.parameter_status("daybook.position"))
        write(c, range(250))
        writing, seen, end = pool.submit(write, c, range(250, ROWS)), [], None
        for attempt in range(5000):
            if writing.done():
                writing.result()
                # Other work goes on, so that any position commits in the end.
                [(latest,)] = db.execute(
                    "INSERT INTO other VALUES (%s) RETURNING _position", [attempt]
                )
                end = end or latest
                if after >= end:
                    break
            upto = after + STEP
            try:
                part = "SELECT new->>'id' FROM daybook.changes(%s, 'rx') WHERE position <= %s"
                seen += [int(n) for (n,) in db.execute(part, [after, upto])]
                read = int(db.info.parameter_status("daybook.position"))
                after = min(upto, read) if takes_smaller else upto
            except psycopg.DatabaseError as error:
                if error.sqlstate != "YD001":
                    raise
            time.sleep(0.01)
        else:
            raise TimeoutError("the follower never reached the end")
        return [f"the follower got {len(seen)} of {ROWS} changes"] * (seen != list(range(ROWS)))


run(check)
