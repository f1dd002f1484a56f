"""A change to what a view, a check or a default stands on silently changes what it means.

Steps: make a view, read it, change a column's type, add a column to a view below it, or drop a column. No row
is written. Read the view again. Then the same for a check and a default.

Expected: the change is refused, or the view, check or default means what it did. PostgreSQL refuses each type
change under a view, the dropped column, and the type change under the check. It accepts the others, and keeps the
meaning.
Got: every change is accepted. The views show other rows, the check lets 100 pass for `< 20`, and the default differs.
"""

import psycopg
from rig import Cluster, run

HOLDS = """CREATE TABLE rx (id int PRIMARY KEY, patient int, urgent int);
    CREATE TABLE hold (id int PRIMARY KEY, patient int, urgent int);
    INSERT INTO rx VALUES (1, 1, 1), (2, 2, 0); INSERT INTO hold VALUES (1, 1, 0), (2, 2, 1);
    CREATE VIEW held AS SELECT patient FROM hold;"""
FILLS = "CREATE TABLE fill (id int PRIMARY KEY, quantity int); INSERT INTO fill VALUES (1, 5), (2, 100), (3, 45);"
WIDER = "CREATE OR REPLACE VIEW held AS SELECT patient, urgent FROM hold"

VIEWS = [
    (
        FILLS,
        "SELECT id FROM fill WHERE quantity / 30 = 1",
        "ALTER TABLE fill ALTER quantity TYPE numeric",
    ),
    (
        FILLS,
        "SELECT id FROM fill WHERE quantity > '30'",
        "ALTER TABLE fill ALTER quantity TYPE text",
    ),
    (
        FILLS,
        "SELECT id FROM fill ORDER BY quantity DESC LIMIT 1",
        "ALTER TABLE fill ALTER quantity TYPE text",
    ),
    (
        HOLDS,
        "SELECT id FROM rx WHERE EXISTS (SELECT 1 FROM held h WHERE h.patient = rx.patient AND urgent = 1)",
        WIDER,
    ),
    (HOLDS, "SELECT id FROM rx NATURAL JOIN held", WIDER),
    (
        "CREATE TABLE pair (a int, b int); INSERT INTO pair VALUES (1, 2);",
        "SELECT x FROM pair p (x)",
        "ALTER TABLE pair DROP a",
    ),
]


def accepts(db: psycopg.Connection, statement: str) -> bool:
    try:
        with db.transaction():
            db.execute(statement)
    except psycopg.Error:
        return False
    return True


def check() -> list[str]:
    wrong = []
    with Cluster() as c:
        db = c.connect()
        for setup, query, change in VIEWS:
            db.execute(f"{setup} CREATE VIEW report AS {query}")
            before = db.execute("SELECT * FROM report").fetchall()
            if (
                accepts(db, change)
                and (after := db.execute("SELECT * FROM report").fetchall()) != before
            ):
                wrong.append(
                    f"the view `{query}` gave {before}, and after `{change}` gives {after}"
                )
            db.execute("DROP TABLE IF EXISTS rx, hold, fill, pair CASCADE")

        db.execute("CREATE TABLE dose (mg int CHECK (mg < '20'))")
        if accepts(db, "ALTER TABLE dose ALTER mg TYPE text") and accepts(
            db, "INSERT INTO dose VALUES ('100')"
        ):
            wrong.append("CHECK (mg < '20') lets 100 pass once the column is text")

        db.execute(
            "CREATE TABLE visit (due date DEFAULT '2026-03-03 10:00', code int DEFAULT '007')"
        )
        if accepts(db, "ALTER TABLE visit ALTER due TYPE timestamp, ALTER code TYPE text"):
            row = db.execute(
                "INSERT INTO visit DEFAULT VALUES RETURNING due::text, code"
            ).fetchone()
            if row != ("2026-03-03 00:00:00", "7"):
                wrong.append(f"the defaults were 2026-03-03 and 7, and are now {row}")
    return wrong


run(check)
