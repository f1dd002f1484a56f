"""A reader who makes a view's scalar subquery fail can test any condition on the rows that it hides.

The view shows the ward that she has chosen, if it is hers. She sets her choice to a word. Every row is then
in doubt, and her own condition decides between an error and no rows, so she spells out another ward's value.
CONTROL=1 chooses a ward by its number.
"""

import os
import string

import psycopg
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"
SETUP = """
CREATE TABLE patient (id int PRIMARY KEY, ward int, name text, diagnosis text);
CREATE TABLE duty (nurse text, ward int, PRIMARY KEY (nurse, ward));
INSERT INTO patient VALUES (1, 1, 'ann', 'flu'), (2, 2, 'bob', 'gout');
INSERT INTO duty VALUES ('nurse', 1), ('other', 2);
CREATE VIEW mine AS SELECT * FROM patient WHERE ward =
    (SELECT ward FROM duty WHERE nurse = current_user AND ward = current_setting('app.ward')::int);
CREATE ROLE nurse LOGIN PASSWORD 'pw';
GRANT SELECT ON mine TO nurse;
"""


def check() -> list[str]:
    with Cluster() as c, c.connect() as admin:
        admin.execute(SETUP)
        with c.connect(user="nurse", password="pw") as nurse:
            nurse.execute("SET app.ward = '2'")
            assert nurse.execute("SELECT * FROM mine").fetchall() == []
            nurse.execute(f"SET app.ward = '{2 if CONTROL else 'x'}'")

            def fails(start: str) -> bool:
                try:
                    nurse.execute(
                        f"SELECT 1 FROM mine WHERE name = 'bob' AND diagnosis LIKE '{start}%'"
                    )
                except psycopg.DataError:
                    return True
                return False

            known = ""
            while len(more := [it for it in string.ascii_lowercase if fails(known + it)]) == 1:
                known += more[0]
            return [f"errors spelt out a hidden row's diagnosis: {known}"] if known else []


run(check)
