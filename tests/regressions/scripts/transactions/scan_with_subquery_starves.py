"""An UPDATE of a few rows never commits beside writes to other rows, if it finds them by a subquery or a join.

Steps: no fault. A table has 3,000,000 rows, and one client updates about 200 of them a second, never one of lot 7.
Another updates the six rows of that lot, with a scan that takes over 100 ms. It has the lot's number from a one-row table: by a
subquery, and then by `FROM recall`.
Expected: each commits. "A scan conflicts only with a change that it would have noticed."
Got: YD003 after 5 s, for each.
CONTROL=1 writes the lot as a literal.
"""

import os
import random
import threading
import time

import psycopg
from rig import Cluster, run

ROWS, LOTS = 3_000_000, 500_000
DIGITS = "regexp_replace(rx.lot, '[^0-9]', '', 'g')"
WAYS = [f"WHERE {DIGITS} = (SELECT lot FROM recall)", f"FROM recall WHERE {DIGITS} = recall.lot"]
if os.environ.get("CONTROL") == "1":
    WAYS = [f"WHERE {DIGITS} = '7'"] * 2


def check() -> list[str]:
    wrong, stop = [], threading.Event()
    with Cluster(projections=2) as c, c.connect("proj1") as db, c.connect("proj2") as other:
        db.execute("CREATE TABLE rx (id int PRIMARY KEY, lot text, status text, fills int)")
        db.execute("CREATE TABLE recall (lot text PRIMARY KEY); INSERT INTO recall VALUES ('7')")
        for first in range(0, ROWS, LOTS):
            db.execute(
                f"INSERT INTO rx SELECT i, 'lot-' || i - {first}, 'open', 0 FROM generate_series({first}, {first + LOTS - 1}) i"
            )
        other.execute("SELECT 1")

        def dispense() -> None:
            while not stop.wait(0.003):
                if (row := random.randrange(ROWS)) % LOTS != 7:
                    other.execute("UPDATE rx SET fills = fills + 1 WHERE id = %s", [row])

        writer = threading.Thread(target=dispense)
        writer.start()
        try:
            for way in WAYS:
                began = time.monotonic()
                try:
                    if db.execute(f"UPDATE rx SET status = 'held' {way}").rowcount != ROWS // LOTS:
                        raise RuntimeError("it found other rows")
                except psycopg.Error as error:
                    if error.sqlstate != "YD003":
                        raise
                    wrong.append(
                        f"UPDATE rx ... {way}: YD003 after {time.monotonic() - began:.1f} s, though no write concerned it"
                    )
        finally:
            stop.set()
            writer.join()
    return wrong


run(check)
