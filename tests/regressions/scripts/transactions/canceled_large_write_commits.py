"""A large write commits though it was canceled, or its client left, while the leader had little of it.

Steps: a projection's links carry 2 MB a second. A client inserts 12 MB. After the first megabyte it cancels, or
closes its connection. CONTROL=1 does neither, and expects the rows.
Expected: "A cancel stops the whole request ... at its commit, unless the leader has that" (docs/transactions.md, P106).
Got: the cancel is ignored for five seconds, and the row commits.
"""

import os
import time

from links import Linked
from psycopg.pq import DiagnosticField
from rig import run, wait_for

CONTROL = bool(os.environ.get("CONTROL"))
BYTES, RATE = 12_000_000, 2_000_000


def give_up(c: Linked, way: str) -> list[str]:
    def carried() -> int:
        return sum(c.links["proj1", log].carried_bytes for log in c.logs)

    def is_answered() -> bool:
        db.pgconn.consume_input()
        return not db.pgconn.is_busy()

    wrong, db, before = [], c.connect(), carried()
    db.execute(f"CREATE TABLE {way} (body BYTEA)")
    insert = f"INSERT INTO {way} VALUES ($1)".encode()
    db.pgconn.send_query_params(insert, [os.urandom(BYTES)], param_formats=[1])
    wait_for("the first parts", lambda: not db.pgconn.flush() and carried() > before + 1_000_000)
    if way == "left_behind" and not CONTROL:
        db.close()
    elif not CONTROL:
        db.cancel_safe()
        wait_for("the answer", is_answered)
        result = db.pgconn.get_result()
        if (code := result and result.error_field(DiagnosticField.SQLSTATE)) != b"57014":
            wrong.append(f"a canceled write got {code or 'success'!r}")
    time.sleep(BYTES / RATE + 3)
    with c.connect() as other:
        if (rows := other.execute(f"SELECT count(*) FROM {way}").fetchall()) != [(int(CONTROL),)]:
            wrong.append(f"the table {way} has {rows[0][0]} rows")
    return wrong


def check() -> list[str]:
    with Linked(1, 1) as c:
        c.links["proj1", "log1"].bytes_a_second = RATE
        return give_up(c, "canceled") + give_up(c, "left_behind")


run(check)
