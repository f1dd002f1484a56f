"""Work in parts stops. Two columns or enums that it names then swap names, or its view comes to start from another table,
or is replaced by the same text with another meaning.

It must be refused until that is undone, and then give each row once. CONTROL=1 changes nothing.
"""

import os
from typing import Any

import psycopg
from rig import Cluster, run

SWAP = "ALTER TABLE rx RENAME a TO c; ALTER TABLE rx RENAME b TO a; ALTER TABLE rx RENAME c TO b"
VIEW = "CREATE OR REPLACE VIEW v AS SELECT rx.id FROM rx {} JOIN fill ON fill.rx = rx.id"
SWAP_ENUMS = "ALTER TYPE up RENAME TO x; ALTER TYPE down RENAME TO up; ALTER TYPE x RENAME TO down"
GAP = "CREATE OR REPLACE VIEW gap AS SELECT id, a - b AS n FROM rx"
HOUR = """SET TIME ZONE '{}'; CREATE OR REPLACE VIEW hour AS
    SELECT id, extract(hour FROM to_timestamp(7200 + a))::int AS n FROM rx; RESET TIME ZONE"""
SETUP = f"""CREATE TYPE up AS ENUM ('3', '5'); CREATE TYPE down AS ENUM ('5', '3');
    CREATE TABLE rx (id int PRIMARY KEY, a int, b int);
    INSERT INTO rx SELECT generate_series(1, 3000), 5, 3;
    CREATE TABLE fill (id int PRIMARY KEY, rx int);
    INSERT INTO fill SELECT g, 3001 - g FROM generate_series(1, 3000) g; {VIEW.format("")};
    {GAP}; {HOUR.format("UTC")}"""
CASES = [
    ("swapped", "SELECT id, a - b FROM rx", SWAP, SWAP),
    ("replaced", "SELECT id, 2 FROM v", VIEW.format("RIGHT"), VIEW.format("")),
    ("rebound", "SELECT id, n FROM gap", f"{SWAP}; {GAP}; {SWAP}", GAP),
    ("rezoned", "SELECT id, n FROM hour", HOUR.format("Asia/Tokyo"), HOUR.format("UTC")),
    ("reordered", "SELECT id, 1 + (b::text::up < '5')::int FROM rx", SWAP_ENUMS, SWAP_ENUMS),
]


def call(db: psycopg.Connection[Any], table: str, query: str) -> str | None:
    try:
        db.execute("CALL daybook.in_parts(%s, %s)", [table, f"INSERT INTO {table} {query}"])
    except psycopg.Error as error:
        return error.sqlstate
    return "done"


def check() -> list[str]:
    with Cluster() as c:
        db, wrong = c.connect(), []
        db.execute(SETUP)
        for table, query, change, undo in CASES:
            db.execute(f"CREATE TABLE {table} (id int CONSTRAINT low CHECK (id < 2000), n int)")
            assert call(db, table, query) == "40003"
            db.execute(f"ALTER TABLE {table} DROP CONSTRAINT low")
            if os.environ.get("CONTROL") != "1":
                db.execute(change)
                if (answer := call(db, table, query)) != "22023":
                    wrong.append(f"{table}: the call gave {answer}, not 22023")
                db.execute(undo)
            assert call(db, table, query) == "done"
            counts = f"SELECT n, count(*), count(DISTINCT id) FROM {table} GROUP BY n"
            if (found := db.execute(counts).fetchall()) != [(2, 3000, 3000)]:
                wrong.append(f"{table}: the values, rows and ids are {found}")
        return wrong


run(check)
