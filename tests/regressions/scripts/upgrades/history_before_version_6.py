"""A history or a feed that 0.4.0 stored has other rows after the upgrade, or cannot be used in the later forms.

Steps: on 0.4.0, change keys and reload tables, and move the horizon past that. Upgrade.
Expected: `initial` rows, YD002 for a count with no start, and a start in a query, a view, a grant and a receipt.
"""

import psycopg
from rig import Cluster, run
from stored import Stored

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


def make(c: Cluster) -> str | None:
    with c.connect() as db:
        for table, story in STORIES.items():
            for script in story:
                db.execute(script.replace("@", table).encode())
        at = db.info.parameter_status("daybook.position")
        db.execute(f"CALL daybook.advance_horizon({at})".encode())
        for script in SWAPS:
            db.execute(script.encode())
    return at


def check() -> list[str]:
    with Stored("0.4.0", make) as c:
        swapped = f"SELECT op, new ->> 'id' FROM daybook.changes({c.made}, 'swapped')"
        counts = {STARTED: [(2000,)], "SELECT count(*) FROM history('added')": "YD002"}
        wrong = [f"{sql} gave {got}" for sql, it in counts.items() if (got := ask(c, sql)) != it]
        for sql in STORING:
            wrong += [f"{sql} is refused"] * isinstance(ask(c, sql), str)
        for table in STORIES:
            got = ask(c, f"SELECT _op FROM history('{table}')")
            wrong += [f"{table} has more than initial rows"] * (got != [("initial",)] * 2000)
        got = ask(c, swapped)
        is_corrected = got == [("insert", "1"), ("delete", None), ("insert", "2")]
        wrong += [f"{swapped} gave {got}"] * (not is_corrected)
        return wrong


run(check)
