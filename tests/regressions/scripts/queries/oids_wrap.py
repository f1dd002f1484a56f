"""After 2^24 spaces, a table's OID wraps, and the catalogs describe another table under its name.

An OID is the table's space times 256. Takes minutes on any build, to use that many spaces.
Steps: restart counters until the next table's space is 2^24 more than that of the table `patients`.
Create `recalls`, and ask for its columns as psql and drivers do.
Expected: its own columns, or a refusal to issue so many spaces. Got: those of `patients`.
"""

import psycopg
from rig import Cluster, run

WIDTH = 1024


def check() -> list[str]:
    with Cluster() as c:
        db = c.connect()
        db.execute("CREATE TABLE patients (name TEXT)")
        db.execute(f"CREATE TABLE wide ({', '.join(f'c{n} SERIAL' for n in range(WIDTH))})")
        db.execute("CREATE TABLE narrow (id SERIAL); CREATE TABLE latest (id INT)")
        [(used,)] = db.execute(
            "SELECT daybook.table_id('latest')::bigint - daybook.table_id('patients')::bigint"
        )
        rounds, rest = divmod((1 << 24) - used - 1, WIDTH)
        try:
            for done in range(0, rounds, 1000):
                db.execute("TRUNCATE wide RESTART IDENTITY;" * min(1000, rounds - done))
            db.execute("TRUNCATE narrow RESTART IDENTITY;" * rest)
            db.execute("CREATE TABLE recalls (batch TEXT)")
        except psycopg.errors.ProgramLimitExceeded:
            return []
        columns = db.execute(
            "SELECT attname FROM pg_attribute WHERE attrelid = 'recalls'::regclass"
        ).fetchall()
        return (
            []
            if columns == [("batch",)]
            else [f"the columns of recalls (batch) are given as {columns}"]
        )


run(check)
