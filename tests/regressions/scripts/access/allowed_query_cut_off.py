"""A long result fails midway with 42501, though its query is allowed before, during and after.

Steps: (a) a reporter copies a view out while the administrator adds a column to it with CREATE OR REPLACE VIEW.
(b) In one transaction, the administrator grants a view's owner SELECT on its table, and reads the view.
Expected: all rows, as from 0.3.0 and 0.4.0. docs/roles.md: it fails "if its query would now be refused".
Got: 42501 "permission denied for table rx", while a count of the same view succeeds.

With CONTROL=1 the view is not replaced, and the grant commits first.
"""

import os

import psycopg
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"
ROWS = 60_000


def check() -> list[str]:
    with Cluster() as c:
        admin, wrong = c.connect(), []
        admin.execute(f"""
            CREATE TABLE rx (id int PRIMARY KEY, note text); CREATE ROLE reporter LOGIN PASSWORD 'pw'; CREATE ROLE app;
            INSERT INTO rx SELECT n, repeat('x', 400) FROM generate_series(1, {ROWS}) n""")
        admin.execute(
            "CREATE VIEW report AS SELECT id, note FROM rx; GRANT SELECT ON report TO reporter"
        )
        reporter, count = c.connect(user="reporter", password="pw"), 0
        try:
            with reporter.cursor().copy("COPY (SELECT id, note FROM report) TO STDOUT") as copy:
                for count, _ in enumerate(copy, 1):
                    if count == 1 and not CONTROL:
                        admin.execute(
                            "CREATE OR REPLACE VIEW report AS SELECT id, note, length(note) AS size FROM rx"
                        )
        except psycopg.errors.InsufficientPrivilege as error:
            wrong.append(
                f"the export of a widened view ended after {count} rows: {error.diag.message_primary}"
            )
        assert reporter.execute("SELECT count(note) FROM report").fetchone() == (ROWS,)

        admin.execute("CREATE VIEW owned AS SELECT * FROM rx; ALTER VIEW owned OWNER TO app")
        admin.execute(
            "GRANT SELECT ON rx TO app; BEGIN; COMMIT; BEGIN"
            if CONTROL
            else "BEGIN; GRANT SELECT ON rx TO app"
        )
        assert admin.execute("SELECT count(note) FROM owned").fetchone() == (ROWS,)
        try:
            admin.execute("SELECT * FROM owned").fetchall()
        except psycopg.errors.InsufficientPrivilege as error:
            wrong.append(
                f"the administrator's read after its own grant failed: {error.diag.message_primary}"
            )
        return wrong


run(check)
