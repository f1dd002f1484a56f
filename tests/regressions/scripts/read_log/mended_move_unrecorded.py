"""An UPDATE changes no key at first. Its row then changes, so that at its commit it moves a record through a foreign key.

Whoever moves a record is among its readers. CONTROL=1 changes the row before the UPDATE.
"""

import os

from rig import Cluster, run

SETUP = """CREATE ROLE clerk LOGIN PASSWORD 'pw';
    CREATE TABLE patient (id int PRIMARY KEY, code int UNIQUE, wanted int);
    CREATE TABLE chart (code int PRIMARY KEY REFERENCES patient (code) ON UPDATE CASCADE);
    INSERT INTO patient SELECT g, g, g FROM generate_series(1, 9) g; INSERT INTO chart VALUES (1);
    GRANT ALL ON patient, chart TO clerk"""
CHANGE = "UPDATE patient SET wanted = 100 WHERE id = 1"


def check() -> list[str]:
    with Cluster() as c:
        admin, is_control = c.connect(), os.environ.get("CONTROL") == "1"
        admin.execute(SETUP)
        clerk = c.connect(user="clerk", password="pw")
        if is_control:
            admin.execute(CHANGE)
        with clerk.transaction():
            clerk.execute("UPDATE patient SET code = wanted")
            if not is_control:
                admin.execute(CHANGE)
        assert admin.execute("SELECT code FROM chart").fetchall() == [(100,)]
        readers = admin.execute("SELECT role FROM daybook.readers('chart', '1')").fetchall()
        return [] if ("clerk",) in readers else [f"the record's readers are only {readers}"]


run(check)
