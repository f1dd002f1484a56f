"""A change from DATE to TIMESTAMP misses a concurrent version, which then reads as `infinity`.

P9, P39, and docs/schema.md: "every retained version is read first, and must convert".

A migration alters the type inside BEGIN. Before it commits, a clerk mistypes a year, and
corrects it.
Expected: the migration fails, as it does if it begins after the clerk's writes.
Got: it commits after both, and `history()` shows `infinity`, which nobody wrote.

CONTROL=1 has the clerk write before the migration begins.
"""

import os

import psycopg
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"
MISTYPE = "UPDATE rx SET expires = '2027011-01-01'"
SLIPS = [
    (MISTYPE, "UPDATE rx SET expires = '2027-11-01'"),
    (MISTYPE, "UPDATE rx SET expires = '2027-01-01'"),
    ("INSERT INTO rx VALUES (2, '2027011-01-01')", "DELETE FROM rx WHERE id = 2"),
]


def check(statements: tuple[str, str]) -> list[str]:
    with Cluster() as c, c.connect() as migration, c.connect() as clerk:
        clerk.execute("""CREATE TABLE rx (id INT PRIMARY KEY, expires DATE);
                         INSERT INTO rx VALUES (1, '2027-01-01')""")

        def slip() -> None:
            for sql in statements:
                clerk.execute(sql)

        try:
            if CONTROL:
                slip()
            migration.execute("BEGIN; ALTER TABLE rx ALTER expires TYPE TIMESTAMP")
            if not CONTROL:
                slip()
            migration.execute("COMMIT")
        except (psycopg.DataError, psycopg.errors.SerializationFailure):
            migration.execute("ROLLBACK")

        wrong = []
        versions = clerk.execute(
            "SELECT id, _position, expires::text FROM history('rx') WHERE _op <> 'delete'"
        ).fetchall()
        for key, at, shown in versions:
            [(was,)] = clerk.execute(
                f"SELECT expires::text FROM rx AS OF POSITION {at} WHERE id = {key}"
            ).fetchall()
            if not shown.startswith(was):
                wrong.append(f"position {at} wrote {was}, but history() shows {shown}")
        return wrong


run(lambda: [line for statements in SLIPS for line in check(statements)])
