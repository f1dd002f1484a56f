"""An error that would hide an outcome that the try has found is 40003 (P98, docs/retries.md).

Steps: a request inserts a row, takes the role north, inserts another and commits. north is dropped.
The request is sent again. Its first INSERT is answered from the stored outcome.
Expected: SET LOCAL ROLE gets 40003, which says that the request committed.
Got: 22023, role "north" does not exist. So the client takes a saved request for a failed one.
CONTROL=1 revokes the role instead, which gives 40003.
"""

import os

import psycopg
from rig import Cluster, run

STEPS = [
    "BEGIN; SET LOCAL daybook.request_id = 'order-17'",
    "INSERT INTO orders VALUES (1)",
    "SET LOCAL ROLE north",
    "INSERT INTO orders VALUES (2)",
    "COMMIT",
]


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        db.execute("""CREATE ROLE north; CREATE ROLE app LOGIN PASSWORD 'pw' IN ROLE north;
            CREATE TABLE orders (id int); GRANT ALL ON orders TO north, app""")
        app = c.connect(user="app", password="pw")
        for step in STEPS:
            app.execute(step)
        db.execute(
            "REVOKE north FROM app" if os.environ.get("CONTROL") == "1" else "DROP ROLE north"
        )
        try:
            for step in STEPS:
                app.execute(step)
        except psycopg.Error as error:
            if error.sqlstate != "40003":
                return [f"expected 40003, got {error.sqlstate}, {error.diag.message_primary}"]
    return []


run(check)
