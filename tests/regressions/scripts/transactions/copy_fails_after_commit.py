"""A script that ends in `COPY ... TO` gets 42P10, and its write has committed.

Steps: one message marks the open rows as sent and copies them out, with FORCE_QUOTE naming a column that is not copied.
Expected: an error and no write, as on PostgreSQL. "After any error but 40003 ... nothing was written."
Got: the error and no rows, and the rows are marked as sent. The corrected script then finds nothing to send.

CONTROL=1 makes the mistake in the query instead, which is found before the commit.
"""

import os

import psycopg
from rig import Cluster, run

SELECTED, QUOTED = ("drugs", "drug") if os.environ.get("CONTROL") == "1" else ("drug", "drugs")
SCRIPT = f"""UPDATE outbox SET batch = 7 WHERE batch IS NULL;
COPY (SELECT id, {SELECTED} FROM outbox WHERE batch = 7) TO STDOUT (FORMAT csv, FORCE_QUOTE ({QUOTED}))"""


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        db.execute("CREATE TABLE outbox (id INT PRIMARY KEY, drug TEXT, batch INT)")
        db.execute("INSERT INTO outbox VALUES (1, 'warfarin', NULL)")
        try:
            db.execute(SCRIPT)
        except psycopg.DatabaseError as error:
            if error.sqlstate is None:
                raise
            [(marked,)] = db.execute("SELECT count(batch) FROM outbox")
            return [f"the script got {error.sqlstate}, and its UPDATE is saved"] * (marked != 0)
        return ["the script was not refused"]


run(check)
