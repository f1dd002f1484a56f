"""A true repeat of a request with a COPY in it gets 22023, or other rows.

P14: a repeat gets the first position and results, "even if tables have changed since".

1. A request tries COPY FROM into an optional table, in a savepoint. It gets 42P01, goes on, and
   commits. Its repeat gets 22023 there, though nothing has changed.
2. A request has COPY TO of a table with a generated column, and then writes. A column is added.
   Its repeat is sent today's rows, and then gets 22023.

CONTROL=1 sends INSERT for the first COPY, and names the columns in the second.
"""

import os

import psycopg
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"


def load(db: psycopg.Connection, told: list[object]) -> None:
    try:
        with db.transaction():
            if CONTROL:
                db.execute("INSERT INTO extras VALUES (1)")
            with db.cursor().copy("COPY extras FROM STDIN") as copy:
                copy.write("1\n")
    except psycopg.errors.UndefinedTable:
        told.append("42P01")


def export(db: psycopg.Connection, told: list[object]) -> None:
    with db.cursor().copy(f"COPY fills {'(id, grams)' * CONTROL} TO STDOUT") as copy:
        told += [bytes(row) for row in copy]


def check() -> list[str]:
    wrong = []
    with Cluster() as c, c.connect() as admin:
        admin.execute("""CREATE TABLE fills (id INT PRIMARY KEY, grams INT,
                                             mg INT GENERATED ALWAYS AS (grams * 1000) STORED);
                         INSERT INTO fills VALUES (1, 5)""")
        for work, between in ((load, "SELECT 1"), (export, "ALTER TABLE fills ADD note TEXT")):
            first, repeat = tries = [], []
            for told in tries:
                with c.connect() as db:
                    try:
                        with db.transaction():
                            db.execute(f"SET LOCAL daybook.request_id = '{work.__name__}'")
                            work(db, told)
                            db.execute("UPDATE fills SET grams = grams + 1")
                        told.append("committed at " + db.info.parameter_status("daybook.position"))
                    except psycopg.Error as error:
                        told.append(error.sqlstate)
                if told is first:
                    admin.execute(between)
            if first != repeat:
                wrong.append(f"{work.__name__}: the first try got {first}, and its repeat {repeat}")
    return wrong


run(check)
