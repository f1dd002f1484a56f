"""A unique index makes an UPDATE or DELETE fail that succeeds without it (P21, and docs/sql.md, "When an expression fails").

Steps: a write looks a row up by `code = $1::int`, guarded by `$1 ~ '^[0-9]+$'`, and is given a word.
Expected: 0 rows, as with no index, and as the same SELECT gives with it. It gets 22P02. A primary key does the same.
CONTROL=1 makes the index not unique.
"""

import os

import psycopg
from rig import Cluster, run

UNIQUE = "" if os.environ.get("CONTROL") == "1" else "UNIQUE"
WHERE = "WHERE %(it)s::text ~ '^[0-9]+$' AND code = %(it)s::text::int"


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:

        def answer(verb: str) -> str:
            try:
                return str(db.execute(f"{verb} {WHERE}", {"it": "abc"}).statusmessage)
            except psycopg.DataError as error:
                return str(error.sqlstate)

        db.execute(
            "CREATE TABLE rx (id int PRIMARY KEY, code int, n int); INSERT INTO rx VALUES (1, 1, 0)"
        )
        verbs = ["SELECT * FROM rx", "UPDATE rx SET n = 1", "DELETE FROM rx"]
        before = {verb: answer(verb) for verb in verbs}
        db.execute(f"CREATE {UNIQUE} INDEX ON rx (code)")
        return [
            f"{verb} gave {before[verb]} without the index, and {now} with it"
            for verb in verbs
            if (now := answer(verb)) != before[verb]
        ]


run(check)
