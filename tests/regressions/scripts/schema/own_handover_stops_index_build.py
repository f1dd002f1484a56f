"""A migration that makes an index, and then gives up the table in the same transaction, gets 40003 and no index.

As the table's owner, make an index. Then, as the administrator, give the table to another role, or take back the
membership that was lent for the work. COMMIT. Nobody else is connected.
Expected: a commit and a valid index, as in 0.5.0. Got: 40003, "must be owner of relation".

CONTROL=1 commits before it gives up the table.
"""

import os

import psycopg
from rig import Cluster, run

BETWEEN = "COMMIT; BEGIN" if os.environ.get("CONTROL") == "1" else "RESET ROLE"
CASES = {
    "handed": f"SET LOCAL ROLE own; CREATE INDEX ON handed (v); {BETWEEN}; ALTER TABLE handed OWNER TO app",
    "lent": f"GRANT own TO app; SET LOCAL ROLE app; CREATE INDEX ON lent (v); {BETWEEN}; REVOKE own FROM app",
}


def check() -> list[str]:
    wrong = []
    with Cluster() as c, c.connect() as db:
        db.execute("CREATE ROLE own; CREATE ROLE app; GRANT ALL ON SCHEMA public TO own, app")
        for name, sql in CASES.items():
            db.execute(f"""CREATE TABLE {name} (id INT PRIMARY KEY, v INT); ALTER TABLE {name} OWNER TO own;
                           INSERT INTO {name} SELECT i, i FROM generate_series(1, 30000) i""")
            try:
                db.execute(f"BEGIN; {sql}; COMMIT")
            except psycopg.errors.StatementCompletionUnknown as error:
                wrong.append(f"{name}: expected a commit, got 40003: {error.diag.message_detail}")
    return wrong


run(check)
