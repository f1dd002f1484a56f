"""Work in parts is refused only when a row first reaches a forbidden function, after most parts have committed.

Promise: P173, such a statement gets 0A000. docs/bulk-work.md: a call that stops goes on if it is sent again.
Steps: a backfill sets `based_on = coalesce(based_on, <the position>)`. Only the last row has a NULL.
Expected: 0A000 with nothing written, or the whole work done, as on 0.5.0.
Got: nearly all rows are changed, and every call from then on gets 40003, which says to send it again.
CONTROL=1 puts the NULL in the first row.
"""

import os

import psycopg
from rig import Cluster, run

ROWS = 30_000
GAP = 1 if os.environ.get("CONTROL") == "1" else ROWS
CALL = """CALL daybook.in_parts('units', $$UPDATE rx SET qty = qty * 1000,
    based_on = coalesce(based_on, current_setting('daybook.position'))$$)"""


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        db.execute(f"""CREATE TABLE rx (id INT PRIMARY KEY, qty INT, based_on TEXT, note TEXT);
            INSERT INTO rx SELECT i, 1, nullif(i, {GAP}), repeat('x', 200)
            FROM generate_series(1, {ROWS}) i""")
        told = []
        for _ in range(3):
            try:
                db.execute(CALL)
            except psycopg.Error as error:
                told.append(error.sqlstate)
        [(changed,)] = db.execute("SELECT count(*) FROM rx WHERE qty = 1000")
    return [] if changed in (0, ROWS) else [f"{changed} of {ROWS} rows changed, and told {told}"]


run(check)
