"""The manual's retry recipe writes twice if autocommit is on, since the local id ends with the statement that set it.

Steps: name a request with set_config(..., true) or SET LOCAL, outside BEGIN, and then write. Do it all again.
Expected: one fill. Or 25P01 and no fill, and then one fill from two tries inside a transaction.
Got: two fills, with at most a warning.
CONTROL=1 turns autocommit off.
"""

import os

import psycopg
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"
NAMINGS = [
    "SELECT set_config('daybook.request_id', 'r0', true)",
    "SET LOCAL daybook.request_id = 'r1'",
]


def twice(c: Cluster, rx: int, autocommit: bool) -> None:
    for _ in range(2):
        with psycopg.connect(c.conninfo(), autocommit=autocommit) as db:
            db.execute(NAMINGS[rx])
            db.execute("UPDATE rx SET fills = fills + 1 WHERE id = %s", [rx])


def check() -> list[str]:
    with Cluster() as c:
        db, wrong = c.connect(), []
        db.execute(
            "CREATE TABLE rx (id INT PRIMARY KEY, fills INT); INSERT INTO rx VALUES (0, 0), (1, 0)"
        )
        for rx, naming in enumerate(NAMINGS):
            fills = f"SELECT fills FROM rx WHERE id = {rx}"
            try:
                twice(c, rx, autocommit=not CONTROL)
            except psycopg.errors.NoActiveSqlTransaction:
                if db.execute(fills).fetchall() != [(0,)]:
                    wrong.append(f"{naming}: refused, but only after a write")
                twice(c, rx, autocommit=False)
            [(got,)] = db.execute(fills)
            if got != 1:
                wrong.append(f"{naming}: expected 1 fill, got {got}")
        return wrong


run(check)
