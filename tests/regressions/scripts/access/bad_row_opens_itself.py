"""A row whose own value makes a view's condition fail must not be spelt out by the view's reader (S78).

Steps: a view shows the patients whose `ward::int` is 1. A hidden patient's ward is 'n/a'. A nurse who may read
only the view asks for that patient's true diagnosis and for a false one, in a query, a write and a receipt.
One more view groups those rows, and another has a constant that fails.
Expected: one outcome for both. The owner's lookup of a sound row still succeeds. CONTROL=1 has no bad ward.
"""

import os

import psycopg
from rig import Cluster, run

WARD = "2" if os.environ.get("CONTROL") == "1" else "n/a"
DIVISOR = 1 if WARD == "2" else 0
PROBES = [
    "SELECT id FROM broken WHERE dx = '{}'",
    "SELECT dx FROM counted WHERE dx = '{}'",
    "SELECT id FROM mine WHERE dx = '{}'",
    "SELECT id FROM mine WHERE id = 2 AND dx = '{}'",
    "INSERT INTO noted SELECT id FROM mine WHERE dx = '{}'",
    "SELECT daybook.receipt($$SELECT id FROM mine WHERE dx = '{}'$$, '{{}}', NULL) IS NULL",
]


def outcome(db: psycopg.Connection, sql: str) -> object:
    try:
        return db.execute(sql).rowcount
    except psycopg.DataError as error:
        return error.sqlstate


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        db.execute(f"""CREATE TABLE patient (id int PRIMARY KEY, ward text, dx text);
            INSERT INTO patient VALUES (1, '1', 'flu'), (2, '{WARD}', 'gout'); CREATE TABLE noted (id int);
            CREATE VIEW mine AS SELECT * FROM patient WHERE ward::int = 1;
            CREATE VIEW counted AS SELECT dx, count(*) FROM patient WHERE ward::int = 1 GROUP BY dx;
            CREATE VIEW broken AS SELECT * FROM patient WHERE id = 1 / {DIVISOR};
            CREATE ROLE nurse LOGIN PASSWORD 'pw'; GRANT SELECT ON mine, counted, broken TO nurse;
            GRANT ALL ON noted TO nurse""")
        assert db.execute("SELECT dx FROM mine WHERE id = 1").fetchall() == [("flu",)]
        nurse = c.connect(user="nurse", password="pw")
        return [
            f"{probe} tells of the hidden row"
            for probe in PROBES
            if outcome(nurse, probe.format("gout")) != outcome(nurse, probe.format("pox"))
        ]


run(check)
