"""A projection that lags parses a write's arguments with the column types of an older schema.

Steps: while proj2 is a moment behind, widen three columns through proj1 (DATE to TIMESTAMP, INT to TEXT, REAL to DOUBLE
PRECISION). Once that is acknowledged, insert through proj2 with untyped parameters, as psycopg sends every str.
Expected: the values that were sent are stored, or the write is refused with a passing error.
Got: INSERT 0 1, and the log holds midnight for 13:45, '7' for '007' and 0.10000000149 for 0.1.
"""

import datetime
import threading

import psycopg
from rig import Cluster, run

SENT = (datetime.datetime(2024, 6, 25, 13, 45), "007", 0.1)


def check() -> list[str]:
    with Cluster(projections=2) as c, c.connect() as one, c.connect("proj2") as two:
        one.execute("CREATE TABLE filler (x text)")
        for table in "visit1", "visit2", "visit3":
            one.execute(
                f"CREATE TABLE {table} (id int PRIMARY KEY, seen date, code int, dose real)"
            )
            two.execute("SELECT 1")
            # The ALTER reaches proj2 behind a large entry, a moment after the insert does.
            c.pause("proj2")
            one.execute("INSERT INTO filler SELECT md5(g::text) FROM generate_series(1, 100000) g")
            one.execute(
                f"ALTER TABLE {table} ALTER seen TYPE timestamp, ALTER code TYPE text, ALTER dose TYPE double precision"
            )
            threading.Timer(0.1, c.resume, ["proj2"]).start()
            try:
                two.execute(
                    f"INSERT INTO {table} VALUES (1, %s, %s, %s)", [str(value) for value in SENT]
                )
            except psycopg.Error as error:
                if error.sqlstate in ("40001", "YD003", "0A000"):
                    continue
                return [f"a valid insert got {error.sqlstate}: {error}"]
            if (stored := one.execute(f"SELECT seen, code, dose FROM {table}").fetchone()) != SENT:
                return [f"sent {SENT} after the ALTER was acknowledged, and {stored} was stored"]
    return []


run(check)
