"""A view's reader gets hidden rows' values from `chr()`'s error, if her condition also has a subquery.

She has SELECT on the view alone. CONTROL=1 has a constant in place of the subquery.
"""

import os

import psycopg
from rig import Cluster, run

EMPTY = "''" if os.environ.get("CONTROL") == "1" else "(SELECT '')"
SETUP = """
CREATE TABLE patient (id int PRIMARY KEY, ward int, ssn int);
CREATE TABLE ward (id int PRIMARY KEY, nurse text);
INSERT INTO patient VALUES (1, 1, NULL), (2, 2, 123456789), (3, 2, 987654321);
INSERT INTO ward VALUES (1, 'nurse'), (2, 'other');
CREATE VIEW joined AS SELECT p.* FROM patient p JOIN ward w ON w.id = p.ward WHERE nurse = 'nurse';
CREATE VIEW tested AS SELECT * FROM patient p
    WHERE EXISTS (SELECT FROM ward w WHERE w.id = p.ward AND nurse = 'nurse');
CREATE VIEW by_user AS SELECT p.* FROM patient p JOIN ward w ON w.id = p.ward WHERE nurse = current_user;
CREATE ROLE nurse LOGIN PASSWORD 'pw';
GRANT SELECT ON joined, tested, by_user TO nurse;
"""


def check() -> list[str]:
    wrong = []
    with Cluster() as c, c.connect() as admin:
        admin.execute(SETUP)
        with c.connect(user="nurse", password="pw") as nurse:
            for view in ("joined", "tested", "by_user"):
                assert nurse.execute(f"SELECT id FROM {view}").fetchall() == [(1,)]
                for patient in (2, 3, 4):
                    try:
                        nurse.execute(
                            f"SELECT count(*) FROM generate_series(1, 2) m, {view} v"
                            f" WHERE v.id = {patient} AND chr(ssn) > {EMPTY}"
                        )
                    except psycopg.errors.ProgramLimitExceeded as error:
                        wrong.append(f"{view}, hidden patient {patient}: {error}")
    return wrong


run(check)
