"""ADD FOREIGN KEY and VALIDATE CONSTRAINT take a stray index entry that 0.3.0 left for a parent row.

Steps: under 0.3.0, a rolled-back build and a TRUNCATE leave stray entries in a unique index (txn-6).
Upgrade, and add a foreign key from rows whose parents do not exist.
Expected: 23503, as an INSERT of the same rows gets (P20). Got: the key is added and validated, over orphans.
CONTROL=1 leaves out the rolled-back build.
"""

import os
from typing import Any

import psycopg
from rig import Cluster, run
from stored import Stored

CONTROL = os.environ.get("CONTROL") == "1"


def answer(db: psycopg.Connection[Any], sql: str) -> object:
    """The rows, "ok", or the SQLSTATE."""
    try:
        cursor = db.execute(sql.encode(), prepare=False)
    except psycopg.DatabaseError as error:
        return error.sqlstate
    return cursor.fetchall() if cursor.description else "ok"


def make(c: Cluster) -> None:
    with c.connect() as db:
        db.execute("CREATE TABLE rx (id INT PRIMARY KEY, code INT UNIQUE, n INT)")
        db.execute("INSERT INTO rx SELECT g, g, g FROM generate_series(1, 3000) g")
        undone = "SAVEPOINT a; CREATE INDEX ON rx (n); CREATE INDEX ON rx (n, code); ROLLBACK TO a;"
        db.execute(f"BEGIN; {'' if CONTROL else undone} TRUNCATE rx; COMMIT".encode())


def check() -> list[str]:
    with Stored("0.3.0", make) as c, c.connect() as db:
        db.execute("CREATE TABLE fill (code INT); INSERT INTO fill VALUES (17)")
        add = "ALTER TABLE fill ADD CONSTRAINT {} FOREIGN KEY (code) REFERENCES rx (code)"
        db.execute(f"{add.format('later')} NOT VALID".encode())
        parents = answer(db, "SELECT count(*) FROM rx")
        return [
            f"{sql}: expected 23503, since rx has {parents} rows; got {got}"
            for sql in [add.format("at_once"), "ALTER TABLE fill VALIDATE CONSTRAINT later"]
            if (got := answer(db, sql)) != "23503"
        ]


run(check)
