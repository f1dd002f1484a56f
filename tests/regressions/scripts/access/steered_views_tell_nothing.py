"""Whether a query of a view fails must not depend on the rows that it hides, whatever the reader's settings (S78).

Each view casts a setting in another place. With a word there, each probe is sent for a hidden row's true
diagnosis and for a false one. Expected: one outcome for both. CONTROL=1 sets a number.
"""

import os

import psycopg
from rig import Cluster, run

WARD = "current_setting('app.ward')"
VIEWS = [
    f"WHERE ward = {WARD}::int",
    f"WHERE ward = (SELECT {WARD}::int)",
    f"WHERE ward IN (SELECT d.ward FROM duty d WHERE d.ward = {WARD}::int)",
    f"WHERE EXISTS (SELECT 1 FROM duty d WHERE d.ward <= p.ward AND p.ward = {WARD}::int)",
    f"WHERE (ward || {WARD})::int = 11",
    f"JOIN (SELECT {WARD} AS chosen) s ON ward = chosen::int",
    f"JOIN unnest(string_to_array({WARD}, ',')) AS s (chosen) ON ward = chosen::int",
]
PROBES = [
    "SELECT 1 FROM {} WHERE diagnosis = '{}'",
    "SELECT 1 FROM {} WHERE id = 2 AND diagnosis = '{}'",
    "SELECT count(*) FROM {} JOIN (VALUES ('{}')) AS v (guess) ON guess = diagnosis",
    "SELECT 1 FROM {} WHERE diagnosis = '{}' ORDER BY diagnosis LIMIT 1",
    "SELECT 1 FROM {} WHERE diagnosis IN (SELECT '{}'::text)",
]


def outcome(db: psycopg.Connection, sql: str) -> str:
    try:
        return str(db.execute(sql).fetchall())
    except psycopg.DataError as error:
        return str(error)


def check() -> list[str]:
    wrong = []
    with Cluster() as c, c.connect() as admin:
        admin.execute("""CREATE TABLE patient (id int PRIMARY KEY, ward int, diagnosis text);
            CREATE INDEX ON patient (diagnosis); CREATE TABLE duty (ward int PRIMARY KEY);
            INSERT INTO patient VALUES (1, 1, 'flu'), (2, 2, 'gout'); INSERT INTO duty VALUES (1);
            CREATE ROLE nurse LOGIN PASSWORD 'pw'""")
        nurse = c.connect(user="nurse", password="pw")
        for n, rest in enumerate(VIEWS):
            admin.execute(f"CREATE VIEW v{n} AS SELECT p.* FROM patient p {rest}")
            admin.execute(f"GRANT SELECT ON v{n} TO nurse")
            nurse.execute("SET app.ward = '1'")
            assert outcome(nurse, f"SELECT id FROM v{n}") == "[(1,)]"
            nurse.execute(f"SET app.ward = '{1 if os.environ.get('CONTROL') == '1' else 'x'}'")
            for probe in PROBES:
                got = {outcome(nurse, probe.format(f"v{n}", it)) for it in ("gout", "mumps")}
                if len(got) > 1:
                    wrong.append(f"{probe} tells of a hidden row {rest}")
        guarded = f"CASE WHEN {WARD} = 'x' THEN ward = 1 ELSE ward = {WARD}::int END"
        admin.execute(f"CREATE VIEW guarded AS SELECT * FROM patient WHERE {guarded}")
        admin.execute("GRANT SELECT ON guarded TO nurse")
        assert outcome(nurse, "SELECT id FROM guarded WHERE id < 9") == "[(1,)]"
    return wrong


run(check)
