"""A view's reader gets the values of hidden rows, once her statement has used up its tries for failed keys.

She has SELECT on the views alone. A first subquery, over generate_series, uses up the tries. In a second,
her cast goes beneath the view's fence, and its error is raised before the view's join drops the row.
CONTROL=1 makes the first subquery too small to use them up.
"""

import os

import psycopg
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"
SETUP = """
CREATE TABLE patient (id int PRIMARY KEY, ward int);
CREATE TABLE chart (id int PRIMARY KEY, diagnosis text);
CREATE TABLE ward (id int PRIMARY KEY, nurse text);
INSERT INTO patient VALUES (1, 1), (2, 2), (3, 2);
INSERT INTO chart VALUES (1, '1'), (2, 'hidden-two'), (3, 'hidden-three');
INSERT INTO ward VALUES (1, 'nurse'), (2, 'other');
CREATE VIEW everyone AS SELECT id, ward, diagnosis FROM patient JOIN chart USING (id);
CREATE VIEW nested AS SELECT e.id, diagnosis FROM everyone e
    JOIN ward w ON w.id = e.ward WHERE nurse = 'nurse';
CREATE VIEW sorted AS SELECT e.id, diagnosis
    FROM (SELECT * FROM patient JOIN chart USING (id) ORDER BY diagnosis) e
    JOIN ward w ON w.id = e.ward WHERE nurse = 'nurse';
CREATE ROLE nurse LOGIN PASSWORD 'pw';
GRANT SELECT ON nested, sorted TO nurse;
"""
SPEND = f"""(SELECT count(*) FROM (SELECT DISTINCT b
    FROM (SELECT ('x' || g)::int k FROM generate_series(1, {10 if CONTROL else 1100}) g OFFSET 0) a
    JOIN generate_series(1, 1000) b ON a.k = b) y)"""


def check() -> list[str]:
    wrong = []
    with Cluster() as c, c.connect() as admin:
        admin.execute(SETUP)
        with c.connect(user="nurse", password="pw") as nurse:
            for view in ("nested", "sorted"):
                assert nurse.execute(f"SELECT * FROM {view}").fetchall() == [(1, "1")]
                for patient in (2, 3, 4):
                    try:
                        nurse.execute(
                            f"SELECT (SELECT count(*) FROM generate_series(1, 2) m, {view} v"
                            f" WHERE v.id = {patient} AND diagnosis::int > o)"
                            f" FROM generate_series(1, 2) o WHERE {SPEND} > 0 OR o > 0"
                        )
                    except (psycopg.DataError, psycopg.errors.ProgramLimitExceeded) as error:
                        assert error.sqlstate != "54000" or "has tried" in str(error), error
                        # Past the limit, her own "x1" may be quoted.
                        if "hidden" in str(error):
                            wrong.append(f"{view}, hidden patient {patient}: {error}")
    return wrong


run(check)
