"""A change of type succeeds although a stored value cannot be converted. The row or its history is then unreadable.

Steps: a DATE column has a mistyped year, 302027. In one table it is still there; in the other it was corrected.
ALTER COLUMN ... TYPE TIMESTAMP. The same for an array of large numerics, changed to TEXT.
Expected: the ALTER is refused, as PostgreSQL refuses it for a live row, or the rows can still be read and written.
Got: the ALTER succeeds. SELECT and DELETE of the live row fail with 22008 (54000 for the array). history() fails
even where the value had been corrected, and the type cannot be changed back.
"""

import psycopg
from rig import Cluster, run

CASES = [
    ("date", "'302027-01-05'", "timestamp"),
    ("numeric[]", "ARRAY(SELECT 1e20000 FROM generate_series(1, 3400))", "text"),
]


def check() -> list[str]:
    wrong = []
    with Cluster() as c:
        db = c.connect()
        for n, (old, value, new) in enumerate(CASES):
            for table, is_corrected in ((f"live{n}", False), (f"corrected{n}", True)):
                db.execute(f"CREATE TABLE {table} (id int PRIMARY KEY, v {old})")
                try:
                    db.execute(f"INSERT INTO {table} VALUES (1, {value})")
                    if is_corrected:
                        db.execute(f"UPDATE {table} SET v = NULL")
                    db.execute(f"ALTER TABLE {table} ALTER COLUMN v TYPE {new}")
                except (psycopg.DataError, psycopg.errors.ProgramLimitExceeded):
                    continue
                reads = [
                    f"SELECT v IS NULL FROM {source}" for source in (table, f"history('{table}')")
                ]
                for sql in [*reads, f"DELETE FROM {table}"]:
                    try:
                        db.execute(sql)
                    except psycopg.Error as error:
                        wrong.append(
                            f"{old} to {new}: {sql}: {error.sqlstate} {error.diag.message_primary}"
                        )
    return wrong


run(check)
