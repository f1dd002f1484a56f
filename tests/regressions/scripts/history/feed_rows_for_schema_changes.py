"""The change feed's rows for schema changes were not what the manual said.

Steps: fill a table with 2 rows. Make each kind of schema change, and after each read the feed of all tables.
Expected: what docs/change-feed.md lists under "Schema changes", once for each row.
"""

from rig import Cluster, run

# Each change, and the table's name and the `op` that each row gives.
CHANGES = {
    "ALTER TABLE rx ADD note TEXT": [],
    "ALTER TABLE rx ADD refills INT DEFAULT 0": [("rx", "update")],
    "ALTER TABLE rx RENAME refills TO fills": [("rx", "update")],
    "ALTER TABLE rx ALTER fills TYPE BIGINT": [],
    "ALTER TABLE rx ALTER fills TYPE TEXT": [("rx", "update")],
    "ALTER TABLE rx DROP fills": [("rx", "update")],
    "ALTER TABLE rx RENAME TO scripts": [("rx", "delete"), ("scripts", "insert")],
    "TRUNCATE scripts": [("scripts", "delete")],
    "INSERT INTO scripts VALUES (1, 'a'), (2, 'b')": [("scripts", "insert")],
    "DROP TABLE scripts": [("scripts", "delete")],
}


def check() -> list[str]:
    wrong = []
    with Cluster() as c, c.connect() as db:
        db.execute(
            "CREATE TABLE rx (id INT PRIMARY KEY, drug TEXT); INSERT INTO rx VALUES (1, 'a'), (2, 'b')"
        )
        for change, each in CHANGES.items():
            before = db.info.parameter_status("daybook.position")
            db.execute(change.encode())
            rows = db.execute(
                f"SELECT table_name, op, coalesce(new, old) ->> 'id' FROM daybook.changes({before})".encode()
            ).fetchall()
            expected = [(table, op, key) for table, op in each for key in "12"]
            if sorted(rows) != expected:
                wrong.append(f"{change}: expected {expected}, got {rows}")
    return wrong


run(check)
