"""`~` and regexp_replace with 1,000 keywords, each in a group, over 1,000 short rows that have none.

It took 0.03 s, and must end within a timeout of 10 s. CONTROL=1 writes the groups as (?:...).
"""

import hashlib
import os

import psycopg
from rig import Cluster, run

GROUP = "(?:{})" if os.environ.get("CONTROL") else "({})"
WORDS = [
    "".join(chr(97 + b % 26) for b in hashlib.md5(b"%d" % n).digest()[:8]) for n in range(1000)
]
PATTERN = "|".join(map(GROUP.format, WORDS))


def check() -> list[str]:
    wrong = []
    with Cluster() as c, c.connect() as db:
        db.execute("CREATE TABLE d (k INT PRIMARY KEY, t TEXT)")
        db.execute(
            "INSERT INTO d SELECT g, repeat('lorem ipsum dolor sit amet ', 35) || g "
            "FROM generate_series(1, 1000) g"
        )
        db.execute("SET statement_timeout = '10s'")
        for test in ("t ~ %s", "regexp_replace(t, %s, '***', 'g') <> t"):
            try:
                assert db.execute(f"SELECT k FROM d WHERE {test}", [PATTERN]).fetchall() == []
            except psycopg.errors.QueryCanceled as error:
                wrong.append(f"{test}: {error}")
    return wrong


run(check)
