"""Beside a member of 0.4.0, a listing or a feed has other bytes than 0.4.0's, or something is stored that it cannot read.

Steps: on 0.4.0, change keys and reload tables, and move the horizon past that. Upgrade the projection, and later the log replica.
Expected in between: 0.4.0's listings, a start in a query, YD002 for a count, and 0A000 for a new form in a view, a grant or a receipt.
Afterwards: `initial` rows, and all of those forms. CONTROL=1 goes straight to afterwards.
"""

import os

import psycopg
import rig
from rig import Cluster, run, wait_for

NEW, OLD = rig.DAYBOOK, os.environ["DAYBOOK_FOURTH"]
CONTROL = os.environ.get("CONTROL") == "1"
FILL = "INSERT INTO @ SELECT generate_series(1, 2000), 100;"
RELOAD = "TRUNCATE @; INSERT INTO @ SELECT generate_series(2, 2001), 250;"
KEYLESS, KEY = "CREATE TABLE @ (id INT, n INT);", "ALTER TABLE @ ADD PRIMARY KEY (id);"
STORIES = {
    "declared": ["CREATE TABLE @ (id INT PRIMARY KEY, n INT)", FILL, RELOAD],
    "added": [KEYLESS + KEY, FILL, RELOAD, "UPDATE @ SET id = -id WHERE id = 7"],
    "keyed_late": [KEYLESS, FILL, "UPDATE @ SET id = -id WHERE id = 7;" + KEY],
    "widened": [KEYLESS + KEY, FILL, "ALTER TABLE @ ADD c INT DEFAULT 5"],
}
#: Until a table has the name, 0.4.0's feed follows the last one to take it, and not the next.
SWAPS = [
    "CREATE TABLE last (id INT); INSERT INTO last VALUES (2)",
    "CREATE TABLE swapped (id INT); INSERT INTO swapped VALUES (1)",
    "DROP TABLE swapped; ALTER TABLE last RENAME TO swapped",
]
STARTED = "SELECT count(*) FROM history('added', daybook.horizon())"
STORING = [
    f"CREATE OR REPLACE VIEW started AS {STARTED}",
    "CREATE OR REPLACE VIEW cut AS SELECT daybook.horizon()",
    "CREATE OR REPLACE VIEW pair AS SELECT op FROM daybook.changes(0, 'added', 'declared')",
    "GRANT SELECT ON daybook.changes TO PUBLIC",
    f"SELECT daybook.receipt($${STARTED}$$, NULL, NULL) IS NULL",
]


def ask(c: Cluster, sql: str) -> object:
    with c.connect() as db:
        try:
            result = db.execute(sql.encode())
        except psycopg.DatabaseError as error:
            return error.sqlstate
        return result.fetchall() if result.description else []


def upgrade(c: Cluster, *names: str) -> None:
    c.stop(*names)
    c.start(*names)
    c.settle()


def check() -> list[str]:
    rig.DAYBOOK = OLD
    with Cluster() as c:
        with c.connect() as db:
            for table, story in STORIES.items():
                for script in story:
                    db.execute(script.replace("@", table).encode())
            at = db.info.parameter_status("daybook.position")
            db.execute(f"CALL daybook.advance_horizon({at})".encode())
            for script in SWAPS:
                db.execute(script.encode())
        swapped = f"SELECT op, new ->> 'id' FROM daybook.changes({at}, 'swapped')"
        listings = [f"SELECT * FROM history('{table}')" for table in STORIES]
        expected = {sql: ask(c, sql) for sql in listings}
        assert all(isinstance(rows, list) and len(rows) == 2000 for rows in expected.values())
        expected |= {STARTED: [(2000,)], "SELECT count(*) FROM history('added')": "YD002"}
        expected |= {swapped: ask(c, swapped)}
        expected |= dict.fromkeys(STORING, "0A000")
        rig.DAYBOOK = NEW
        upgrade(c, *c.projections)
        wrong = [
            f"before version 6, {sql} gave {str(got)[:200]}"
            for sql, answer in expected.items()
            if not CONTROL and (got := ask(c, sql)) != answer
        ]
        upgrade(c, *c.logs)
        wait_for("version 6", lambda: ask(c, STORING[0]) == [])
        for sql in STORING:
            wrong += [f"in version 6, {sql} is refused"] * isinstance(ask(c, sql), str)
        for table in STORIES:
            got = ask(c, f"SELECT _op FROM history('{table}')")
            wrong += [f"{table} has more than initial rows"] * (got != [("initial",)] * 2000)
        got = ask(c, swapped)
        is_corrected = got == [("insert", "1"), ("delete", None), ("insert", "2")]
        wrong += [f"in version 6, {swapped} gave {got}"] * (not is_corrected)
        return wrong


run(check)
