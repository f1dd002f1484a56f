"""One projection's wrong clock shows a role expired rows, and makes its writes delete rows that have not expired.

Steps: the clock of proj2 alone is set an hour back, and then an hour ahead (needs a C compiler). The log's clocks are right.
A policy is `USING (until > now())`. Row 1 expired ten minutes ago, and row 2 has ten minutes left.
Expected: proj2 answers and writes as proj1 does, or refuses (P181, P37; guarantees.md: "Clocks that jump: any").
Got: behind, it shows row 1, with `until > now()` false in that very answer, saves a `now()` that is an hour before
its entry, and gives `AS OF TIME 'now'` the state of an hour ago. Ahead, it hides row 2, and
`DELETE ... WHERE until < now()` deletes it, though `SELECT ... WHERE until < now()` has just left it out.
CONTROL=1 leaves the clock right.
"""

import os
import struct
import subprocess
import time
from typing import Any

import psycopg
from rig import Cluster, run
from shifted import SHIFTED_CLOCK

HOUR = 0 if os.environ.get("CONTROL") == "1" else 3600
SETUP = """CREATE TABLE consent (id int PRIMARY KEY, until timestamptz);
    INSERT INTO consent VALUES (1, now() - interval '10 min'), (2, now() + interval '10 min');
    CREATE TABLE fills (at timestamptz DEFAULT now());
    CREATE ROLE clerk LOGIN PASSWORD 'pw'; GRANT SELECT ON consent TO clerk;
    ALTER TABLE consent ENABLE ROW LEVEL SECURITY;
    CREATE POLICY valid ON consent USING (until > now())"""
VISIBLE = "SELECT id, until > now() FROM consent"


def check() -> list[str]:
    wrong = []

    def expect(db: psycopg.Connection[Any], sql: str, expected: list[Any]) -> None:
        got: object
        try:
            got = db.execute(sql).fetchall()
        except psycopg.Error as error:
            got = error.sqlstate
        if got not in (expected, "YD003", "57P01", "57P03", None):
            wrong.append(f"{sql}: expected {expected} or a refusal, got {got}")

    with Cluster(3, 2) as c, open(c.scratch / "shift", "wb", buffering=0) as shift:

        def set_clock(seconds: int) -> None:
            os.pwrite(shift.fileno(), struct.pack("q", seconds), 0)
            time.sleep(2)

        library = c.scratch / "shifted_clock.so"
        build = ["cc", "-shared", "-fPIC", "-xc", "-", "-o", str(library)]
        subprocess.run(build, input=SHIFTED_CLOCK, text=True, check=True)
        c.stop("proj2")
        set_clock(0)
        c.start("proj2", LD_PRELOAD=str(library), SHIFT_FILE=shift.name)
        c.settle()
        sound = c.connect()
        sound.execute(SETUP)
        admin, clerk = c.connect("proj2"), c.connect("proj2", user="clerk", password="pw")

        set_clock(-HOUR)
        expect(clerk, VISIBLE, [(2, True)])
        expect(admin, "INSERT INTO fills DEFAULT VALUES RETURNING 1", [(1,)])
        expect(sound, "SELECT (_time - at)::text FROM fills WHERE _time - at > '1 min'", [])
        expect(admin, "SELECT count(*) FROM consent AS OF TIME 'now'", [(2,)])
        set_clock(HOUR)
        expect(clerk, VISIBLE, [(2, True)])
        expect(admin, "SELECT id FROM consent WHERE until < now()", [(1,)])
        expect(admin, "DELETE FROM consent WHERE until < now() RETURNING id", [(1,)])
    return wrong


run(check)
