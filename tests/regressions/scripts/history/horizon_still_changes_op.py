"""The horizon still changes a retained version's `_op` (record-4), in three cases.

Steps: write as below, ask history() for one key AS OF the last write, move the horizon there, and ask the same again.
- `bulk`: a reload that drops its added key first and adds it again after, in one transaction.
- `rebuilt`: a row's key is changed, and later the added key is dropped and added again in one transaction.
- `stored`: a plain reload that 0.3.0 wrote. Only if DAYBOOK_THIRD names that release's binary.
Expected (P38, P39): the version that is current at the horizon stays as it was.
Got: an `update` becomes an `insert`, or the reverse.

CONTROL=1 leaves the key alone, and has the new build do the plain reload.
"""

import os

import rig
from rig import Cluster, run

NEW, OLD = rig.DAYBOOK, os.environ.get("DAYBOOK_THIRD", "")
CONTROL = os.environ.get("CONTROL") == "1"
FILL = "INSERT INTO @ SELECT generate_series(1, 2000), 100;"
RELOAD = "TRUNCATE @; INSERT INTO @ SELECT generate_series(1, 2000), 250;"
KEY = "ALTER TABLE @ ADD PRIMARY KEY (id);"
DROP, ADD = ("", "") if CONTROL else ("ALTER TABLE @ DROP CONSTRAINT @_pkey;", KEY)
KEYLESS = "CREATE TABLE @ (id INT, cents INT);"
STORIES = {
    "stored": ["CREATE TABLE @ (id INT PRIMARY KEY, cents INT)", FILL, RELOAD],
    "bulk": [KEYLESS + KEY, FILL, DROP + RELOAD + ADD],
    "rebuilt": [
        KEYLESS + KEY,
        "INSERT INTO @ VALUES (1, 100)",
        "UPDATE @ SET id = 7",
        DROP + ADD + "SELECT 1",
    ],
}


def check() -> list[str]:
    rig.DAYBOOK = OLD if OLD and not CONTROL else NEW
    with Cluster() as c:
        for table, story in STORIES.items():
            with c.connect() as db:
                for script in story:
                    db.execute(script.replace("@", table).encode())
            if rig.DAYBOOK != NEW:
                c.stop(*c.ports)
                rig.DAYBOOK = NEW
                c.start(*c.ports)
                c.settle()
        with c.connect() as db:
            db.execute("SELECT * FROM bulk LIMIT 1")
            at = db.info.parameter_status("daybook.position")
            queries = [
                f"SELECT _position, _op FROM history('{it}') AS OF POSITION {at} WHERE id = 7"
                for it in STORIES
            ]
            before = [db.execute(query.encode()).fetchall()[-1] for query in queries]
            db.execute(f"CALL daybook.advance_horizon({at})".encode())
            after = [db.execute(query.encode()).fetchall()[-1] for query in queries]
    return [
        f"{q}: the version {old} became {new}"
        for q, old, new in zip(queries, before, after)
        if old != new
    ]


run(check)
