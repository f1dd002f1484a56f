"""Work in parts joins each row to its children, which have an index and a busy writer.

A part that scans all the children keeps losing, so parts shrink to one row. CONTROL=1 has no writer.
"""

import os
import threading

from rig import Cluster, run

ROWS = 50_000
CALL = "CALL daybook.in_parts('a', 'UPDATE rx SET n = fill.n FROM fill WHERE fill.rx = rx.id')"


def check() -> list[str]:
    with Cluster() as c:
        db, other = c.connect(), c.connect()
        db.execute(f"""CREATE TABLE rx (id int PRIMARY KEY, n int);
            CREATE TABLE fill (id int PRIMARY KEY, rx int, n int); CREATE INDEX ON fill (rx);
            INSERT INTO rx SELECT generate_series(1, {ROWS});
            INSERT INTO fill SELECT g, g % {ROWS} + 1, 0 FROM generate_series(1, {8 * ROWS}) g""")
        db.execute("SET statement_timeout = '120s'")
        work, turn = threading.Thread(target=db.execute, args=(CALL,)), 0
        work.start()
        while work.is_alive():
            turn += 7919
            if os.environ.get("CONTROL") != "1":
                other.execute("UPDATE fill SET n = n + 1 WHERE id = %s", [turn % ROWS])
            work.join(0.002)
        [(done,)] = other.execute("SELECT count(n) FROM rx")
        return [] if done == ROWS else [f"it stopped after {done} of {ROWS} rows"]


run(check)
