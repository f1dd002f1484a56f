"""A mended transaction commits though a key that came and went inside it would have changed a result.

P171: a mended write stores and reports what it would have alone at its position. P9: strictly serializable.

A runs some statements, B writes, and A commits. After B, the same statements give an error or another result.
Expected: 40001, or what A stores when it really runs after B. Got: COMMIT, with what no order gives.
CONTROL=1 has A read every table first, so that it runs again whole.
"""

import os

import psycopg
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"
TABLES = ("shop", "rx", "copied", "report")
SCHEMA = """DROP TABLE IF EXISTS rx, shop, copied, report;
    CREATE TABLE shop (id INT PRIMARY KEY);
    CREATE TABLE rx (id INT PRIMARY KEY, shop INT REFERENCES shop, code INT UNIQUE, kind INT, n INT);
    CREATE INDEX ON rx (kind); CREATE INDEX ON rx (shop);
    CREATE TABLE copied (id INT PRIMARY KEY, n INT, shop INT REFERENCES shop);
    CREATE TABLE report (id INT PRIMARY KEY, n INT, note INT);
    INSERT INTO shop SELECT generate_series(1, 9);
    INSERT INTO rx SELECT i, NULL, i, i, i FROM generate_series(1, 900) i;
    INSERT INTO report VALUES (1), (2)"""
CASES = {
    "a unique value that another row had for a while": (
        [
            "UPDATE rx SET code = -7 WHERE id = 800",
            "UPDATE rx SET code = -n WHERE id < 4",
            "UPDATE rx SET code = 800 WHERE id = 800",
        ],
        "UPDATE rx SET n = 7 WHERE id = 1",
    ),
    "a unique value that two rows pass through": (
        ["UPDATE rx SET code = -n WHERE id < 4", "UPDATE rx SET code = 1000 + id WHERE id < 4"],
        "UPDATE rx SET n = 2 WHERE id = 1",
    ),
    "a parent that was there for a while": (
        [
            "INSERT INTO shop VALUES (10)",
            "UPDATE rx SET kind = (SELECT id FROM shop WHERE id = n) WHERE id < 4",
            "DELETE FROM shop WHERE id = 10",
        ],
        "UPDATE rx SET n = 10 WHERE id = 1",
    ),
    "a parent that was gone for a while": (
        [
            "DELETE FROM shop WHERE id = 7",
            "UPDATE rx SET shop = n WHERE id < 4",
            "UPDATE rx SET shop = NULL WHERE id < 4",
            "INSERT INTO shop VALUES (7)",
        ],
        "UPDATE rx SET n = 7 WHERE id = 1",
    ),
    "an index's entry that a query would have met": (
        [
            "UPDATE rx SET kind = -n WHERE id < 4",
            "SELECT count(*) FROM rx WHERE kind = -7",
            "UPDATE rx SET kind = 0 WHERE id < 4",
        ],
        "UPDATE rx SET n = 7 WHERE id = 1",
    ),
    "a copied row that one subquery read for every row": (
        [
            "INSERT INTO copied SELECT id, n FROM rx WHERE id < 4",
            "UPDATE report SET n = (SELECT n FROM copied WHERE id = 1)",
        ],
        "UPDATE rx SET n = 7 WHERE id = 1; UPDATE report SET note = 1 WHERE id = 1",
    ),
}


def results(db: psycopg.Connection, statements: list[str]) -> list[object]:
    cursors = [db.execute(statement) for statement in statements]
    return [cursor.fetchall() if cursor.description else cursor.rowcount for cursor in cursors]


def check() -> list[str]:
    wrong = []
    listings = [f"SELECT * FROM {table}" for table in TABLES]
    with Cluster() as c, c.connect() as a, c.connect() as b:

        def outcome(statements: list[str], before: str, meanwhile: str) -> object:
            a.execute(SCHEMA)
            b.execute(before)
            try:
                with a.transaction():
                    results(a, listings if CONTROL else [])
                    told = results(a, statements)
                    b.execute(meanwhile)
            except psycopg.Error as error:
                return error.sqlstate
            return told, results(a, listings)

        for name, (statements, other) in CASES.items():
            serial = outcome(statements, other, "SELECT")
            if outcome(statements, "SELECT", other) not in (serial, "40001"):
                wrong.append(f"{name}: it committed what it would not have after the other write")
    return wrong


run(check)
