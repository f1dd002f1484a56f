"""A view's reader can still learn its hidden rows by a bad setting. This is left of S78.

The changelog: "A bad setting no longer lets a view's reader probe its hidden rows." No row here has a bad value.

The reader is granted only views that show ward 1. She sets `search_path` or an application's setting so that the
view's condition fails, and asks for a diagnosis. Expected: the same outcome for one that a hidden row has, and one
that no row has. Got: an error for the first, and an empty answer for the second.

CONTROL=1 leaves her settings good.
"""

import os

import psycopg
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"
WARD = "current_setting('app.ward')"
VIEWS = {
    "by_schema": "ward = replace(current_schema, 'ward_', '')::int",
    "by_lookup": """ward = (SELECT s.ward FROM staff s
                            WHERE s.site = p.site AND s.name = ANY (string_to_array(current_setting('app.who'), ',')))""",
    "by_aggregate": f"ward = (SELECT max({WARD}))::int",
    "by_window": f"ward IN (SELECT (first_value({WARD}) OVER ())::int)",
}


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        db.execute("""CREATE ROLE nurse LOGIN PASSWORD 'pw'; CREATE SCHEMA ward_1; GRANT USAGE ON SCHEMA ward_1 TO nurse;
                      CREATE TABLE p (id INT PRIMARY KEY, site INT, ward INT, diagnosis TEXT);
                      INSERT INTO p VALUES (1, 1, 1, 'cold'), (2, 1, 2, 'hiv');
                      CREATE TABLE staff (name TEXT PRIMARY KEY, site INT, ward INT);
                      INSERT INTO staff VALUES ('ann', 1, 1), ('bo', 1, 1)""")
        for name, test in VIEWS.items():
            db.execute(
                f"CREATE VIEW {name} AS SELECT * FROM p WHERE {test}; GRANT SELECT ON {name} TO nurse"
            )
        nurse = c.connect(user="nurse", password="pw")
        nurse.execute("SET search_path = ward_1, public; SET app.ward = 1; SET app.who = 'ann'")
        if not CONTROL:
            nurse.execute("SET search_path = public; SET app.ward = 'x'; SET app.who = 'ann,bo'")

        def ask(view: str, diagnosis: str) -> object:
            try:
                return nurse.execute(
                    f"SELECT id FROM {view} WHERE diagnosis = '{diagnosis}'"
                ).fetchall()
            except psycopg.Error as error:
                return error.sqlstate

        got = {view: (ask(view, "hiv"), ask(view, "flu")) for view in VIEWS}
    return [
        f"{view}: expected one outcome, got {a} and {b}" for view, (a, b) in got.items() if a != b
    ]


run(check)
