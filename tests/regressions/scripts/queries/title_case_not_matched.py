"""A pattern that ignores case has a Greek letter whose capital is in title case. Expected: a match.
CONTROL=1 uses letters with no iota under them.
"""

import os

import psycopg
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"

# A query, its control, and the answers or codes that are right for it.
CASES = [
    (
        "SELECT 'ᾼ' ~* 'ᾳ', 'ᾈ' ~* '[ᾀ]', 'ẞ' ~* 'ß'",
        "SELECT 'Α' ~* 'α', 'Ἀ' ~* '[ἀ]', 'ẞ' ~* 'ß'",
        [[(True, True, False)]],
    ),
]


def check() -> list[str]:
    wrong = []
    with Cluster() as c, c.connect() as db:
        for query, control, right in CASES:
            try:
                got = db.execute(control if CONTROL else query).fetchall()
            except psycopg.Error as error:
                got = error.sqlstate
            if got not in right:
                wrong.append(f"{query} gave {got}, not one of {right}")
    return wrong


run(check)
