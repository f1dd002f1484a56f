"""A reader's own `1 / 0` lets her test conditions on the rows that a view hides (P81; docs/roles.md, "Views").

Steps: three views hide a row, by HAVING, by EXCEPT and by a window. No expression of theirs can fail, unlike in S78.
A role with SELECT on the views alone compares a column with an outer value that has failed, beside a LIKE.
Expected: no rows and no error, since "no expression gives an error for a row that the view's conditions or joins leave out".
Got: 22012 just when the LIKE fits the hidden row, so she spells out its value. CONTROL=1 divides by 1.
"""

import os
import string

import psycopg
from rig import Cluster, run

DIVISOR = 1 if os.environ.get("CONTROL") == "1" else 0
SCHEMA = """CREATE TABLE patient (id int PRIMARY KEY, ward int, diagnosis text, sealed bool);
INSERT INTO patient VALUES (1, 1, 'flu', false), (2, 1, 'flu', false), (3, 2, 'gout', true);
CREATE VIEW common AS SELECT ward, diagnosis, count(*) FROM patient GROUP BY 1, 2 HAVING count(*) > 1;
CREATE VIEW unsealed AS SELECT ward, diagnosis FROM patient EXCEPT SELECT ward, diagnosis FROM patient WHERE sealed;
CREATE VIEW large_wards AS SELECT ward, diagnosis
    FROM (SELECT *, count(*) OVER (PARTITION BY ward) AS n FROM patient) p WHERE n > 1;
CREATE ROLE reader LOGIN PASSWORD 'pw'; GRANT SELECT ON common, unsealed, large_wards TO reader"""


def check() -> list[str]:
    wrong = []
    with Cluster() as c, c.connect() as db:
        db.execute(SCHEMA)
        reader = c.connect(user="reader", password="pw")

        def fails(view: str, start: str) -> bool:
            try:
                reader.execute(f"""SELECT (SELECT count(*) FROM {view}
                    WHERE ward = 2 AND diagnosis LIKE '{start}%' AND ward > x)
                    FROM (SELECT 1 / {DIVISOR} AS x LIMIT 1) own""")
            except psycopg.DataError:
                return True
            return False

        for view in ("common", "unsealed", "large_wards"):
            assert reader.execute(f"SELECT * FROM {view} WHERE ward = 2").fetchall() == []
            known = ""
            while (
                len(more := [it for it in string.ascii_lowercase if fails(view, known + it)]) == 1
            ):
                known += more[0]
            if known:
                wrong.append(f"errors spelt out the diagnosis that {view} hides: {known}")
    return wrong


run(check)
