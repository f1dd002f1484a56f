"""ON CONFLICT DO NOTHING throws rows away for a unique constraint that never comes to exist.

Steps: a table of 500,000 rows has a primary key, and two rows near its end share a code. A loader inserts rows with
new ids and `ON CONFLICT DO NOTHING`, to be safe against repeats. Meanwhile the owner tries `ADD UNIQUE (code)`, which
fails with 23505 and is removed again. Then the same on a second table, where the ALTER is cancelled and the loader
comes later.
Expected: every row is saved, as in PostgreSQL, since no constraint on code was ever in force. An error would do too.
Got: the inserts succeed with "INSERT 0 0", and their rows are in no position of the table.
CONTROL=1 leaves the ALTERs out.
"""

import os
import threading
import time

import psycopg
from rig import Cluster, run, wait_for

CONTROL = os.environ.get("CONTROL") == "1"
ROWS = 500_000


def load(db: psycopg.Connection, table: str, n: int) -> bool:
    """Whether the insert of a row with a new id was accepted."""
    try:
        db.execute(
            f"INSERT INTO {table} VALUES (%s, %s) ON CONFLICT DO NOTHING", [10 * ROWS + n, n]
        )
    except psycopg.DatabaseError:
        return False
    return True


def case(c: Cluster, table: str, cancel: bool) -> list[str]:
    owner, loader, codes = c.connect(), c.connect(), []
    owner.execute(f"CREATE TABLE {table} (id INT PRIMARY KEY, code INT)")
    owner.execute(
        f"INSERT INTO {table} SELECT g, least(g, {ROWS - 1}) FROM generate_series(1, {ROWS}) g"
    )

    def alter() -> None:
        try:
            owner.execute(
                "SELECT pg_sleep(0.3)" if CONTROL else f"ALTER TABLE {table} ADD UNIQUE (code)"
            )
        except psycopg.DatabaseError as error:
            codes.append(error.sqlstate)

    start = int(owner.info.parameter_status("daybook.position"))
    altering = threading.Thread(target=alter)
    altering.start()
    accepted = sent = 0
    batches = (
        f"SELECT count(*) > 2 FROM daybook.log WHERE position > {start} AND length(bytes) > 20000"
    )
    wait_for(
        "the build",
        lambda: (
            CONTROL or not altering.is_alive() or loader.execute(batches).fetchall() == [(True,)]
        ),
    )
    if cancel:
        owner.cancel()
        altering.join()
        time.sleep(1)
        accepted = sum(load(loader, table, n) for n in range(1, 101))
    while altering.is_alive() and sent < 5000:
        sent += 1
        accepted += load(loader, table, sent)
    altering.join()
    assert CONTROL or codes, "the ALTER should have failed"
    [(saved,)] = loader.execute(f"SELECT count(*) FROM {table} WHERE id > {ROWS}")
    line = f"the ALTER failed with {codes}; {accepted} inserts with new ids succeeded, and {saved} rows were saved"
    return [line] * (saved != accepted)


def check() -> list[str]:
    with Cluster() as c:
        return case(c, "fill", cancel=False) + case(c, "claim", cancel=True)


run(check)
