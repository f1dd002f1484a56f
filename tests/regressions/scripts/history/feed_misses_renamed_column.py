"""The change feed is silent when a column is renamed or converted, so a copy kept from it has wrong values.

Steps: keep a copy of a table from daybook.changes(). Change the schema in each way in CASES, and compare the copy with the
table. A column that is missing counts as NULL.
Expected: they agree, as they do after DROP COLUMN, ADD COLUMN with a default, and a table's rename. The changelog says that
the feed and diff() "agree with AS OF, or refuse", and diff() refuses the swap. A refusal of the feed is right too.
Got: no rows. After the swap the copy has the morning dose in the evening, for good.
"""

import psycopg
from rig import Cluster, run

CASES = {
    "two columns swap names": [
        "RENAME morning TO spare",
        "RENAME evening TO morning",
        "RENAME spare TO evening",
    ],
    "a column is set aside for a new one": ["RENAME morning TO morning_old", "ADD morning INT"],
    "a new column takes over": ["RENAME morning TO morning_old", "RENAME evening TO morning"],
    "a column is renamed": ["RENAME morning TO breakfast"],
    "INT becomes TEXT": ["ALTER morning TYPE TEXT"],
    "REAL becomes DOUBLE PRECISION": ["ALTER price TYPE DOUBLE PRECISION"],
    "CHAR becomes TEXT": ["ALTER unit TYPE TEXT"],
    "DATE becomes TIMESTAMP": ["ALTER since TYPE TIMESTAMP"],
    "a column is dropped": ["DROP morning"],
    "a column is added with a default": ["ADD noon INT DEFAULT 2"],
}


def filled(row: dict) -> dict:
    return {name: value for name, value in row.items() if value is not None}


def check() -> list[str]:
    with Cluster() as c:
        db, wrong = c.connect(), []
        for number, (case, changes) in enumerate(CASES.items()):
            table = f"doses{number}"
            db.execute(
                f"CREATE TABLE {table} (id INT PRIMARY KEY, morning INT, evening INT, price REAL, unit CHAR(4), since DATE)"
            )
            start = int(db.info.parameter_status("daybook.position") or "")
            db.execute(f"INSERT INTO {table} VALUES (1, 10, 40, 19.99, 'mg', '2026-03-03')")
            db.execute("; ".join(f"ALTER TABLE {table} {change}" for change in changes))
            names = [
                column.name for column in db.execute(f"SELECT * FROM {table}").description or []
            ]
            members = ", ".join(f"'{name}', {name}" for name in names)
            [(row,)] = db.execute(f"SELECT jsonb_build_object({members}) FROM {table}")
            for arguments in [f"{start}, '{table}'", f"{start}"]:
                try:
                    feed = db.execute(f"SELECT new FROM daybook.changes({arguments})").fetchall()
                except psycopg.DatabaseError as error:
                    if error.sqlstate in ("55000", "0A000"):
                        continue
                    raise
                copy, truth = filled(feed[-1][0]), filled(row)
                if differing := [
                    name for name in sorted(copy | truth) if copy.get(name) != truth.get(name)
                ]:
                    shown = [{name: side.get(name) for name in differing} for side in (truth, copy)]
                    wrong.append(f"{case}: the table has {shown[0]}, and the copy {shown[1]}")
                    break
        return wrong


run(check)
