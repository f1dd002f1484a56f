"""A joined item of FROM that draws a UUID is computed whole, whatever LIMIT asks.

Expected: two rows, at once, as in 0.3.0. Got: a timeout, or no memory.

CONTROL=1 has a constant in place of gen_random_uuid().
"""

import os

import psycopg
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"


def check() -> list[str]:
    draw = "NULL::uuid" if CONTROL else "gen_random_uuid()"
    item = f"SELECT g, {draw} AS u FROM generate_series(1, 30000000) g"
    with Cluster() as c, c.connect() as db:
        db.execute("CREATE TABLE r (n INT, u UUID)")
        db.execute("SET statement_timeout = '2s'")
        try:
            db.execute(f"INSERT INTO r SELECT g, u FROM ({item}) s, (SELECT 1) z LIMIT 2")
        except psycopg.OperationalError as error:
            return [str(error)]
    return []


run(check)
