"""Once there is a horizon, a selective LATERAL lookup in history() runs after a one-to-many join, and hundreds of times slower.

Nothing that it asks for has expired. Expected: about the time with no horizon. CONTROL=1 sets no horizon.
"""

import os
import time

import psycopg
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"


QUESTION = """SELECT count(*) FROM incident i,
    LATERAL (SELECT n FROM history('rx', daybook.horizon()) h WHERE h.id = i.rx AND _position <= i.at ORDER BY _position DESC LIMIT 1) x,
    incident o WHERE o.shop = i.shop AND x.n = 78 AND i.id < 3000"""


def timed(db: psycopg.Connection) -> float:
    start = time.monotonic()
    assert db.execute(QUESTION).fetchall() == [(1000,)]
    return time.monotonic() - start


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        db.execute("CREATE TABLE rx (id int PRIMARY KEY, n int)")
        [(horizon,), *_] = db.execute(
            "INSERT INTO rx SELECT g, g FROM generate_series(1, 30000) g RETURNING _position"
        )
        [(new,), *_] = db.execute("UPDATE rx SET n = n + 1 RETURNING _position")
        db.execute(f"""CREATE TABLE incident (id int PRIMARY KEY, rx int, at bigint, shop int);
            INSERT INTO incident SELECT g, g, {new}, g % 30 FROM generate_series(1, 30000) g; CREATE INDEX ON incident (shop)""")
        before = timed(db)
        if not CONTROL:
            db.execute(f"CALL daybook.advance_horizon({horizon})")
        after = timed(db)
        return [f"it took {before:.3f} s, and now {after:.3f} s"] * (after > 0.5 + 20 * before)


run(check)
