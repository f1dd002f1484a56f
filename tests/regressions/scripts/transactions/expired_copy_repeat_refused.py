"""A true repeat of a `COPY TO` gets its first rows, though a generated column has changed and the first try has expired (P14).

Got: today's rows, and then 22023. CONTROL=1 leaves the horizon where it is.
"""

import os

import psycopg
from rig import Cluster, run
from tries import differs

GENERATED = ", mg INT GENERATED ALWAYS AS (grams * 1000) STORED"
CHANGES = [
    (GENERATED, "DROP mg"),
    (GENERATED, "ADD note TEXT"),
    ("", f"ADD z INT; DELETE FROM fills; ALTER TABLE fills ADD {GENERATED[2:]}"),
]


def send(c: Cluster, number: int) -> list[object]:
    told: list[object] = []
    with c.connect() as db:
        try:
            with db.transaction():
                db.execute(f"SET LOCAL daybook.request_id = 'r{number}'")
                with db.cursor().copy("COPY fills TO STDOUT") as copy:
                    told += [bytes(row) for row in copy]
                db.execute("UPDATE fills SET grams = grams + 1")
            return [*told, db.info.parameter_status("daybook.position")]
        except psycopg.Error as error:
            return [*told, error.sqlstate]


def check() -> list[str]:
    wrong = []
    with Cluster() as c, c.connect() as db:
        for number, (column, change) in enumerate(CHANGES):
            db.execute(f"""DROP TABLE IF EXISTS fills; CREATE TABLE fills (id INT PRIMARY KEY, grams INT{column});
                INSERT INTO fills VALUES (1, 5)""")
            first = send(c, number)
            db.execute(f"ALTER TABLE fills {change}")
            if os.environ.get("CONTROL") != "1":
                position = db.info.parameter_status("daybook.position")
                db.execute(f"CALL daybook.advance_horizon({position})")
            wrong += differs(change, send(c, number), first)
    return wrong


run(check)
