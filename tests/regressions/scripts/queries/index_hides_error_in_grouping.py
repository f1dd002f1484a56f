"""Whether a join to a grouped subquery answers or fails depends on its plan (P21, P25).

Steps: a prescription's code is text, and 'n/a' for one patient. Join another patient to each patient's greatest
`code::int`, before and after CREATE INDEX. No row changes in between.
Expected: one outcome. Got: 22P02 when every group is made, and a row once the index leads to just one.
CONTROL=1 gives that row a number.
"""

import os

import psycopg
from rig import Cluster, run

CODE = "0" if os.environ.get("CONTROL") == "1" else "n/a"
QUERY = """SELECT most FROM patient p
    JOIN (SELECT patient, max(code::int) most FROM rx GROUP BY patient) r ON r.patient = p.id"""


def outcome(db: psycopg.Connection) -> object:
    try:
        return db.execute(QUERY).fetchall()
    except psycopg.DataError as error:
        return error.sqlstate


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        db.execute("""CREATE TABLE patient (id INT PRIMARY KEY); INSERT INTO patient VALUES (7);
            CREATE TABLE rx (id INT PRIMARY KEY, patient INT, code TEXT);
            INSERT INTO rx SELECT n, n, n::text FROM generate_series(1, 20000) n""")
        db.execute("UPDATE rx SET code = %s WHERE id = 5", [CODE])
        without = outcome(db)
        db.execute("CREATE INDEX ON rx (patient)")
        indexed = outcome(db)
        return [] if without == indexed else [f"{without} with no index, {indexed} with one"]


run(check)
