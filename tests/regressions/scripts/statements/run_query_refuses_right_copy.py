"""psycopg has prepared and run `SELECT * FROM "doses" LIMIT 1`. A column is added, and it sends a binary COPY with the right types.
Expected: it loads; clients.md refuses only for a query that "has not been run". CONTROL=1 leaves out the quotes.
"""

import os

import psycopg
from rig import Cluster, run

TABLE = "doses" if os.environ.get("CONTROL") == "1" else '"doses"'


def check() -> list[str]:
    with Cluster() as c, c.connect() as admin, c.connect() as db:
        admin.execute("CREATE TABLE doses (id int PRIMARY KEY)")
        db.execute(f"SELECT * FROM {TABLE} LIMIT 1", prepare=True)
        admin.execute("ALTER TABLE doses ADD dose int")
        wrong = []
        for key in range(2):
            try:
                with db.cursor().copy("COPY doses FROM STDIN (FORMAT binary)") as copy:
                    copy.set_types(["int4", "int4"])
                    copy.write_row((key, 60))
            except psycopg.NotSupportedError as error:
                wrong.append(f"a right COPY got {error.sqlstate}")
        return wrong


run(check)
