"""An UPDATE stores the wrong truth value, because a quoted literal before BETWEEN is cut to the first bound's type.

Promise: P207, values, casts and queries follow PostgreSQL 15.
Steps: UPDATE ... SET valid = '2026-03-01 18:00' BETWEEN issued AND expires, where `issued` is a DATE and
  `expires` is noon that day. It is the same before IN, for a TIMESTAMP beside a TIMESTAMPTZ, and for a
  REAL beside a FLOAT8.
Expected: what SELECT gives for that expression, here and in PostgreSQL.
Got: the opposite is stored. The literal lost its time of day, its offset or its precision.
CONTROL=1 puts the expression in brackets.
"""

import os

from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"
CASES = {
    "'2026-03-01 18:00' BETWEEN issued AND expires": False,
    "'2026-03-01 14:00+05' BETWEEN local_start AND expires": True,
    "'2026-03-01 12:00' IN (issued, expires)": True,
    "'0.1' BETWEEN low AND high": True,
}


def check() -> list[str]:
    wrong = []
    with Cluster() as c, c.connect() as db:
        db.execute("SET TIME ZONE 'UTC'")
        db.execute(
            "CREATE TABLE rx (id INT PRIMARY KEY, issued DATE, local_start TIMESTAMP, expires TIMESTAMPTZ, "
            "low REAL, high FLOAT8, valid BOOLEAN)"
        )
        db.execute(
            "INSERT INTO rx VALUES (1, '2026-02-01', '2026-02-01', '2026-03-01 12:00', 0, 0.1, NULL)"
        )
        for test, expected in CASES.items():
            db.execute(f"UPDATE rx SET valid = {f'({test})' if CONTROL else test}")
            stored, shown = db.execute(f"SELECT valid, {test} FROM rx").fetchall()[0]
            if (stored, shown) != (expected, expected):
                wrong.append(
                    f"{test}: expected {expected}; SELECT gives {shown}, and UPDATE stored {stored}"
                )
    return wrong


run(check)
