"""A view that an older release stored is shown with columns that it does not have.

Steps: each release stores views of `*`, and their table then gains a column and has one renamed. After the upgrade,
each view is saved again from what psql's \\sv prints.
Expected: the same columns and rows as before the upgrade. CONTROL=1 leaves the table as it is.
"""

import os
import subprocess

import psycopg
from rig import Cluster, run
from stored import Stored

CONTROL = os.environ.get("CONTROL") == "1"
RELEASES = ["0.2.0", "0.3.0", "0.4.0"]
VIEWS = [
    "AS SELECT * FROM pt WHERE ward = 'a'",
    "AS SELECT * FROM (SELECT * FROM pt) s",
    "AS SELECT 0 AS id, 'z' AS ward UNION TABLE pt",
    "AS SELECT * FROM pt NATURAL JOIN bed",
    "(a, b) AS SELECT * FROM pt",
]


def contents(db: psycopg.Connection) -> list[object]:
    results = [db.execute(f"SELECT * FROM v{n}") for n in range(len(VIEWS))]
    return [([column.name for column in it.description or []], it.fetchall()) for it in results]


def make(c: Cluster) -> list[object]:
    with c.connect() as db:
        db.execute("""CREATE TABLE pt (id INT PRIMARY KEY, ward TEXT); CREATE TABLE bed (id INT PRIMARY KEY, note TEXT);
            INSERT INTO pt VALUES (1, 'a'); INSERT INTO bed VALUES (1, 'x')""")
        for n, view in enumerate(VIEWS):
            db.execute(f"CREATE VIEW v{n} {view}")
        if not CONTROL:
            db.execute("ALTER TABLE pt ADD note TEXT DEFAULT 'private'")
            db.execute("ALTER TABLE pt RENAME ward TO unit")
        return contents(db)


def saved_again(release: str) -> list[str]:
    with Stored(release, make) as c:
        before = c.made
        with c.connect() as db:
            for n in range(len(VIEWS)):
                command = ["psql", "-X", c.conninfo(), "-c", f"\\sv v{n}"]
                shown = subprocess.run(command, capture_output=True, text=True, check=True).stdout
                db.execute(shown.replace(f".v{n}", f".copy{n}", 1))
                db.execute(shown)
                if db.execute(f"SELECT * FROM copy{n} EXCEPT SELECT * FROM v{n}").fetchall():
                    return [f"{release}: a new view of {shown} has other rows"]
            after = contents(db)
        return [f"{release}: expected {before}, got {after}"] * (after != before)


run(lambda: [line for release in RELEASES for line in saved_again(release)])
