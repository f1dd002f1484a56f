"""Before cluster version 8, a definition is stored with a zone's name that 0.6.0 cannot read.

Needs DAYBOOK_SIXTH, a build of 0.6.0. Steps: upgrade one projection of two. There, make a policy under
`SET TIME ZONE 5.5`, and save its shown text again, which has `AT TIME ZONE '<+05:30>-05:30'`.
Expected: a refusal, or the same rows on both projections. Got: the old one shows no row, with no error.
CONTROL=1 uses Asia/Kolkata.
"""

import os
from contextlib import suppress

import psycopg
import rig
from rig import Cluster, run

NEW, ZONE = rig.DAYBOOK, "'Asia/Kolkata'" if os.environ.get("CONTROL") == "1" else "5.5"


def check() -> list[str]:
    rig.DAYBOOK = os.environ["DAYBOOK_SIXTH"]
    with Cluster(projections=2) as c:
        c.stop("proj1")
        rig.DAYBOOK = NEW
        c.start("proj1")
        c.settle()
        db = c.connect()
        db.execute(f"""SET TIME ZONE {ZONE}; CREATE ROLE nurse LOGIN PASSWORD 'pw';
            CREATE TABLE fill (id int PRIMARY KEY, seen timestamptz, due date); GRANT ALL ON fill TO nurse;
            INSERT INTO fill VALUES (1, '2026-01-01', '2026-02-02');
            CREATE POLICY p ON fill USING (seen::date <= due); ALTER TABLE fill ENABLE ROW LEVEL SECURITY""")
        [(shown,)] = db.execute("SELECT qual FROM pg_policies")
        with suppress(psycopg.NotSupportedError, psycopg.errors.ObjectNotInPrerequisiteState):
            db.execute(f"ALTER POLICY p ON fill USING ({shown})")
        got = {
            it: c.connect(it, user="nurse", password="pw").execute("SELECT id FROM fill").fetchall()
            for it in c.projections
        }
        return [f"{it} gave {rows} under {shown}" for it, rows in got.items() if rows != [(1,)]]


run(check)
