"""The policy of a dropped table takes up a later enum of the name that it casts to, and shows hidden rows (P78).

Steps: drop a table, and drop or rename its policy's enum. A role under the policy makes that type again, in another order.
Expected: the role reads the past as the policy allowed it. Got: the hidden row too, or an error if the column had the type.

CONTROL=1 keeps the type.
"""

import contextlib
import itertools
import os

import psycopg
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"
POLICIES = [
    ("text", "secrecy::level <= 'low'"),
    ("text", "ARRAY[secrecy]::level[] <= ARRAY[level 'low']"),
    ("level", "secrecy <= 'low'"),
    ("level", "secrecy <= 'low'::level"),
]
FATES = ["DROP TYPE level", "ALTER TYPE level RENAME TO former"]
IN_USE = (psycopg.errors.DependentObjectsStillExist, psycopg.errors.FeatureNotSupported)


def check() -> list[str]:
    wrong = []
    with Cluster() as c:
        admin = c.connect()
        admin.execute(
            "CREATE ROLE clerk LOGIN PASSWORD 'pw'; GRANT CREATE ON SCHEMA public TO clerk"
        )
        clerk = c.connect(user="clerk", password="pw")
        for (column, policy), fate in itertools.product(POLICIES, FATES):
            admin.execute(f"""DROP TYPE IF EXISTS level, former; CREATE TYPE level AS ENUM ('low', 'high');
                CREATE TABLE notes (id int, secrecy {column}); INSERT INTO notes VALUES (1, 'low'), (2, 'high');
                GRANT SELECT ON notes TO clerk; ALTER TABLE notes ENABLE ROW LEVEL SECURITY;
                CREATE POLICY cleared ON notes USING ({policy})""")
            [(position,)] = admin.execute("SHOW daybook.position")
            if "level" in policy:
                with contextlib.suppress(*IN_USE), admin.transaction(force_rollback=True):
                    admin.execute(fate)
                    wrong.append(f"{fate} passed while {policy} was a live table's policy")
            admin.execute("DROP TABLE notes")
            if not CONTROL:
                admin.execute(fate)
                clerk.execute("CREATE TYPE level AS ENUM ('high', 'low')")
            try:
                got = str(
                    clerk.execute(f"SELECT id FROM notes AS OF POSITION {position}").fetchall()
                )
            except psycopg.Error as error:
                got = repr(error)
            if got != "[(1,)]":
                wrong.append(f"under {policy}, after {fate}, the past gives {got}")
    return wrong


run(check)
