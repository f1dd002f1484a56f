"""A role that holds only a view learns what the view leaves out.

Steps and what came:
- A view is replaced by the same text after its column has been renamed away and a new one given the name. It is
  granted only then. AS OF an earlier position, the reader gets the private column. Replacing a view in another
  time zone opens its earlier rows in the same way. The test for "another query" compares only text and table ids.
- EXPLAIN ANALYZE runs through views that hide rows by DISTINCT ON, LIMIT or grouping, and counts the hidden rows.
  With a condition on the view's key it counts them for one patient.
Expected: 42501 in each case, as docs/roles.md says of earlier queries and of EXPLAIN.
"""

import psycopg
from rig import Cluster, run


def answer(db: psycopg.Connection, sql: str) -> str:
    try:
        return str(db.execute(sql).fetchall())
    except psycopg.errors.InsufficientPrivilege:
        return ""


def earlier_queries(admin: psycopg.Connection, reader: psycopg.Connection) -> list[str]:
    notes = "CREATE OR REPLACE VIEW notes AS SELECT id, note FROM visits"
    day = "CREATE OR REPLACE VIEW day AS SELECT id FROM visits WHERE at::date = '2026-03-03'"
    admin.execute(f"""
        CREATE TABLE visits (id int PRIMARY KEY, note text, at timestamptz);
        INSERT INTO visits VALUES (7, 'private words', '2026-03-03 01:00+00');
        {notes}; {day};
        ALTER TABLE visits RENAME note TO private_note""")
    before = admin.info.parameter_status("daybook.position")
    admin.execute(
        f"ALTER TABLE visits ADD note text; SET LOCAL TimeZone = 'America/Chicago'; {notes}; {day}"
    )
    admin.execute("GRANT SELECT ON notes, day TO reader")
    wrong = []
    for view, hidden in [("notes", "private words"), ("day", "7")]:
        assert hidden not in answer(reader, f"SELECT * FROM {view}")
        if hidden in (got := answer(reader, f"SELECT * FROM {view} AS OF POSITION {before}")):
            wrong.append(f"the view {view}, from before it was replaced and granted, gave {got}")
    return wrong


def counts(admin: psycopg.Connection, reader: psycopg.Connection) -> list[str]:
    admin.execute("""
        CREATE TABLE rx (patient text, n int, drug text, PRIMARY KEY (patient, n));
        INSERT INTO rx SELECT 'ann', n, 'warfarin' FROM generate_series(1, 37) n;
        CREATE VIEW latest AS SELECT DISTINCT ON (patient) patient, drug FROM rx ORDER BY patient, n DESC;
        CREATE VIEW first_three AS SELECT patient, drug FROM rx ORDER BY drug, n LIMIT 3;
        CREATE VIEW patients AS SELECT patient FROM rx GROUP BY patient;
        GRANT SELECT ON latest, first_three, patients TO reader""")
    plans = {
        view: answer(reader, f"EXPLAIN ANALYZE SELECT * FROM {view} WHERE patient = 'ann'")
        for view in ("latest", "first_three", "patients")
    }
    return [
        f"EXPLAIN through {view} counted ann's 37 rows"
        for view, plan in plans.items()
        if "rows=37" in plan
    ]


def check() -> list[str]:
    with Cluster() as c:
        admin = c.connect()
        admin.execute("CREATE ROLE reader LOGIN PASSWORD 'pw'")
        reader = c.connect(user="reader", password="pw")
        return earlier_queries(admin, reader) + counts(admin, reader)


run(check)
