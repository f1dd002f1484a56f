"""A view that names a table only in the text argument of has_table_privilege() now blocks its drop, and CASCADE drops it.

Expected: the table is dropped and made again, and the view is still there, as in 0.3.0. Got: 2BP01, then no view.

CONTROL=1 writes the argument as 't'::text::regclass.
"""

import os

import psycopg
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"


def check() -> list[str]:
    wrong: list[str] = []
    name = "'t'::text::regclass" if CONTROL else "'t'"
    with Cluster() as c, c.connect() as db:
        db.execute("CREATE TABLE t (n INT)")
        db.execute(f"CREATE VIEW v AS SELECT has_table_privilege({name}, 'SELECT') AS may")
        for sql in (
            "DROP TABLE t",
            "DROP TABLE IF EXISTS t CASCADE",
            "CREATE TABLE t (n INT)",
            "SELECT * FROM v",
        ):
            try:
                db.execute(sql)
            except psycopg.Error as error:
                wrong.append(f"{sql}: {error.diag.message_primary}")
    return wrong


run(check)
