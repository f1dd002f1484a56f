"""A check or view of 0.3.0 that looks for a whole Thai or Hindi word fails after the upgrade, for the past too.

Expected: the answers of 0.3.0, which are PostgreSQL's. Got: 0A000, and rows that cannot be written.

CONTROL=1 has no word boundary.
"""

import os

import psycopg
from rig import Cluster, run
from stored import Stored

Y = "" if os.environ.get("CONTROL") == "1" else r"\y"


def answers(c: Cluster, work: list[str]) -> list[object]:
    found: list[object] = []
    with c.connect() as db:
        for sql in work:
            try:
                found.append(db.execute(sql.encode()).fetchall())
            except psycopg.Error as error:
                found.append(f"{error.sqlstate} {error.diag.message_primary}")
    return found


def make(c: Cluster) -> object:
    with c.connect() as db:
        # The Hindi for "alcohol" is no word of a label, and the Thai for "water" is looked for.
        db.execute(
            f"CREATE TABLE label (id int PRIMARY KEY, n int, words text CHECK (words !~ '{Y}अल्कोहल{Y}'))"
        )
        db.execute(f"CREATE VIEW water AS SELECT id FROM label WHERE words ~ '{Y}น้ำ{Y}'")
        db.execute("INSERT INTO label VALUES (1, 0, 'ดื่ม น้ำ'), (2, 0, 'बच्चों से दूर रखें')")
        position = db.info.parameter_status("daybook.position")
    work = [
        "SELECT * FROM water",
        f"SELECT * FROM water AS OF POSITION {position}",
        "INSERT INTO label SELECT max(id) + 1, 0, 'बच्चों से दूर रखें' FROM label RETURNING n",
    ]
    before = answers(c, work)
    return work, before


def check() -> list[str]:
    with Stored("0.3.0", make) as c:
        work, before = c.made
        return [
            f"{sql}: {a} became {b}" for sql, a, b in zip(work, before, answers(c, work)) if a != b
        ]


run(check)
