"""While 0.6.0 is a member, nothing is stored that it cannot read. Afterwards all of it works.

Needs DAYBOOK_SIXTH. Steps: the projection is upgraded, the log not yet. A client takes an advisory lock,
and makes definitions with the SQL that 0.7.0 adds. Expected: 0A000 for each, until the version rises.
The upgraded cluster still answers to any database's name. CONTROL=1 changes nothing.
"""

import os

import psycopg
import rig
from rig import Cluster, run, wait_for

NEW = rig.DAYBOOK
STATEMENTS = [
    "SELECT pg_advisory_lock(1)",
    "CREATE VIEW a AS SELECT letter ->> 'to' AS part FROM rx",
    "CREATE INDEX ON rx ((letter ->> 'to'))",
    "ALTER TABLE rx ADD CHECK (letter ->> 'to' <> '')",
    "CREATE POLICY p ON rx USING (letter ->> 'to' = '')",
    "CREATE VIEW b AS SELECT sequencename FROM pg_sequences",
    "CREATE VIEW c AS SELECT n::oid::regprocedure::text AS name FROM rx",
]


def check() -> list[str]:
    rig.DAYBOOK, wrong = os.environ["DAYBOOK_SIXTH"], []
    with Cluster() as c:

        def upgrade(name: str) -> None:
            c.stop(name)
            c.start(name)
            c.settle()

        def expect(wanted: str | None) -> None:
            with c.connect(dbname="any") as db:
                for sql in STATEMENTS:
                    try:
                        db.execute(sql)
                        got = None
                    except psycopg.Error as error:
                        got = error.sqlstate
                    if got != wanted:
                        wrong.append(f"{sql}: expected {wanted}, got {got}")

        c.connect().execute("CREATE TABLE rx (n int, letter json)")
        rig.DAYBOOK = NEW
        upgrade("proj1")
        expect("0A000")
        upgrade("log1")
        with c.connect() as db:
            version = "SELECT daybook.cluster_version()"
            wait_for("version 8", lambda: db.execute(version).fetchone() == (8,))
        expect(None)
    return wrong


run(check)
