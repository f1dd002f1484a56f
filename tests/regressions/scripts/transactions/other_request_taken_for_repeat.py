"""Another transaction under a used request id is told that it succeeded, if it differs only in COPY's options or a savepoint.

Steps: no fault. (1) A file is loaded under a request id. It is loaded again under that id, now with `NULL 'NA'`.
(2) A transaction sets savepoints a and b, and rolls back to a. Another, under the same id, rolls back to b, and so keeps a row.
Expected: 22023 for each second transaction (docs/transactions.md).
Got: both succeed, and write nothing. The table still has the text 'NA', and the row that was to be kept is missing.
CONTROL=1 also changes one value in each second transaction, which gives 22023.
"""

import os

import psycopg
from rig import Cluster, run

OTHER = int(os.environ.get("CONTROL") == "1")


def load(db: psycopg.Connection, options: str, number: int) -> None:
    db.execute("SET daybook.request_id = 'load-1'")
    with db.cursor().copy(f"COPY rx FROM STDIN ({options})") as copy:
        copy.write(f"{number},NA\n")


def dispense(db: psycopg.Connection, savepoint: str, number: int) -> None:
    db.execute("SET daybook.request_id = 'dispense-1'")
    db.execute(f"""BEGIN; INSERT INTO fill VALUES ({number}); SAVEPOINT a; INSERT INTO fill VALUES (20);
        SAVEPOINT b; INSERT INTO fill VALUES (30); ROLLBACK TO {savepoint}; COMMIT""")


def check() -> list[str]:
    wrong = []
    with Cluster() as c:
        with c.connect() as db:
            db.execute("CREATE TABLE rx (id int PRIMARY KEY, allergy text)")
            db.execute("CREATE TABLE fill (id int PRIMARY KEY)")
        for send, first, second, table in [
            (load, "FORMAT csv", "FORMAT csv, NULL 'NA'", "rx"),
            (dispense, "a", "b", "fill"),
        ]:
            with c.connect() as db:
                send(db, first, 1)
                try:
                    send(db, second, 1 + OTHER)
                except psycopg.errors.InvalidParameterValue:
                    continue
                rows = db.execute(f"SELECT * FROM {table}").fetchall()
                wrong.append(
                    f"{send.__name__} with [{second}] after [{first}]: expected 22023, got success, and {rows}"
                )
    return wrong


run(check)
