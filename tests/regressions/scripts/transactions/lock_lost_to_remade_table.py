"""A holder of FOR UPDATE commits, though another client has made the table again and written the row.

Steps: no fault. A locks a row. B drops the table, makes it again with an equal row, and updates that row twice, back to its value.
A records a fill, and commits.
Expected: 40001, as after a reload by TRUNCATE (P18: nobody writes the row, or the holder gets 40001).
Got: B never waits, and A commits. The outcome is still serializable.
CONTROL=1 keeps the table, so B's first update waits out the lease.
"""

import os

import psycopg
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"
MAKE = "CREATE TABLE stock (id int PRIMARY KEY, on_hand int); INSERT INTO stock VALUES (7, 42)"


def check() -> list[str]:
    with Cluster(lock_lease="2s") as c, c.connect() as a, c.connect() as b:
        a.execute(f"{MAKE}; CREATE TABLE fills (id int PRIMARY KEY)")
        a.execute("BEGIN; SELECT on_hand FROM stock WHERE id = 7 FOR UPDATE")
        if not CONTROL:
            b.execute(f"DROP TABLE stock; {MAKE}")
        for on_hand in (40, 42):
            b.execute("UPDATE stock SET on_hand = %s WHERE id = 7", [on_hand])
        try:
            a.execute("INSERT INTO fills VALUES (1); COMMIT")
        except psycopg.errors.SerializationFailure:
            a.execute("ROLLBACK")
            return []
    return ["the holder's row was written twice: expected 40001, but it committed"]


run(check)
