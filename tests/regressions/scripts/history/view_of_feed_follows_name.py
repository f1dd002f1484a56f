"""A view over `daybook.changes(p, 'table')` or `daybook.readers('table', ...)` goes by the name, and not by the table.

Steps: make such views of `rx`, and one over `history('rx')`. Rename `rx`, and then make another table with its old name.
Expected: "Views and checks follow" a rename (schema.md), so each gives what it gave before.
Got: the two fail with 42P01 after the rename, and the first then silently shows the other table too.

CONTROL=1 renames nothing.
"""

import os

import psycopg
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"
VIEWS = {
    "past": "SELECT id FROM history('rx')",
    "feed": "SELECT new FROM daybook.changes(1, 'rx')",
    "seen": "SELECT role FROM daybook.readers('rx', '1') WHERE certainty = 'certain'",
}


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:

        def read(view: str) -> object:
            try:
                return db.execute(f"SELECT * FROM {view}").fetchall()
            except psycopg.Error as error:
                return f"{error.sqlstate}: {error}"

        db.execute("CREATE TABLE rx (id INT PRIMARY KEY); INSERT INTO rx VALUES (1)")
        db.execute("SELECT * FROM rx WHERE id = 1")
        for view, query in VIEWS.items():
            db.execute(f"CREATE VIEW {view} AS {query}")
        before, wrong = {view: read(view) for view in VIEWS}, list[str]()
        steps = [
            "ALTER TABLE rx RENAME TO rx_2026",
            "CREATE TABLE rx (id INT PRIMARY KEY); INSERT INTO rx VALUES (2)",
        ]
        for step in ["CREATE TABLE other (id INT)"] if CONTROL else steps:
            db.execute(step)
            for view in VIEWS:
                if (now := read(view)) != before[view]:
                    wrong.append(f"after {step[:21]}, {view} gives {now}, not {before[view]}")
        return wrong


run(check)
