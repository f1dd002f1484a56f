"""A request takes a serial, skips an optional lock that is busy, and fails in a savepoint at a statement that uses the serial.
Its next try gets the lock, is not given the error, and is saved. CONTROL=1 has nobody hold the lock during the first try.
"""

import os
from contextlib import closing, suppress

import psycopg
from rig import Cluster, run


def attempt(c: Cluster) -> str:
    with closing(c.connect()) as db:
        try:
            with db.transaction():
                db.execute("SET LOCAL daybook.request_id = 'r'")
                [(key,)] = db.execute("INSERT INTO sales DEFAULT VALUES RETURNING k")
                with suppress(psycopg.errors.LockNotAvailable), db.transaction():
                    db.execute("SELECT n FROM tally FOR UPDATE NOWAIT")
                try:
                    with db.transaction():
                        db.execute("INSERT INTO rx VALUES (6, %s)", [key])
                except psycopg.errors.UniqueViolation:
                    db.execute("SELECT count(*) FROM rx")
                    raise
        except psycopg.Error as error:
            return str(error.sqlstate)
    return "committed"


def check() -> list[str]:
    with Cluster() as c, c.connect() as other:
        other.execute("CREATE TABLE rx (k INT PRIMARY KEY, sale INT); INSERT INTO rx VALUES (6, 0)")
        other.execute("CREATE TABLE tally (n INT PRIMARY KEY); INSERT INTO tally VALUES (0)")
        other.execute("CREATE TABLE sales (k SERIAL PRIMARY KEY)")
        with other.transaction():
            if os.environ.get("CONTROL") != "1":
                other.execute("SELECT n FROM tally FOR UPDATE")
            outcomes = [attempt(c)]
        assert outcomes == ["23505"], outcomes
        other.execute("DELETE FROM rx")
        outcomes += [attempt(c), attempt(c)]
        print(outcomes)
        return [f"one request id gave {outcomes}"] * ("committed" in outcomes)


run(check)
