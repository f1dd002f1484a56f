"""The change feed gives rows for schema changes, although docs/change-feed.md says that they are not rows of the feed.

Steps: fill a table with 2 rows. Add a column with a default, rename the table, and drop it. Read the feed after each.
Expected: no rows, as in 0.2.0 and as the manual says: "Schema changes are not rows of the feed."
Got: an update of every row; a delete and an insert of every row; a delete of every row.
The changelog has no step for a reader of the feed, which now takes a rename for new prescriptions.

If these rows are meant, the fix is in the manual and the changelog. So this passes too once that sentence is gone.
Run it from the checkout.
"""

from pathlib import Path

from rig import Cluster, run

CHANGES = [
    "ALTER TABLE rx ADD refills INT DEFAULT 0",
    "ALTER TABLE rx RENAME TO scripts",
    "DROP TABLE scripts",
]


def check() -> list[str]:
    manual = Path("docs/change-feed.md")
    if manual.exists() and "Schema changes are not rows of the feed" not in manual.read_text():
        return []
    wrong = []
    with Cluster() as c, c.connect() as db:
        db.execute(
            "CREATE TABLE rx (id INT PRIMARY KEY, drug TEXT); INSERT INTO rx VALUES (1, 'a'), (2, 'b')"
        )
        for change in CHANGES:
            before = db.info.parameter_status("daybook.position")
            db.execute(change.encode())
            if rows := db.execute(
                f"SELECT table_name, op FROM daybook.changes({before})".encode()
            ).fetchall():
                wrong.append(f"{change}: expected no rows, got {rows}")
    return wrong


run(check)
