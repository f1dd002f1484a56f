"""Five more texts put a role's password in the read log, in clear and for good.

Steps: send each text, and read `daybook.reads`. The first is a read that builds a valid statement, as for psql's \\gexec. It
joins text, and has both the word and the start of an ALTER of a role, so read-log.md says that it is withheld. The rest are refused.
Expected: "No role's password is recorded" (P83). Got: each password.

CONTROL=1 sends near spellings, which are withheld.
"""

import contextlib
import os

import psycopg
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"
TEXTS = [
    (
        "SELECT format('%s %I WITH %s %L', 'ALTER ROLE', 'ana', 'PASSWORD', '{}')",
        "SELECT format('ALTER ROLE %I WITH %s %L', 'ana', 'PASSWORD', '{}')",
    ),
    (
        "SELECT 'ALTER' || ' ROLE ana PASSWORD' || ' ' || quote_literal('{}')",
        "SELECT 'ALTER ROLE ana PASSWORD' || ' ' || quote_literal('{}')",
    ),
    ('GRANT ALL ON rx TO ana IDENTIFIED BY "{}"', 'ALTER USER ana IDENTIFIED BY "{}"'),
    # Pasted at psql's prompt, and not the shell's.
    ("psql postgresql://admin:{}@p1:7400/daybook", "psql 'postgresql://admin:{}@p1:7400/daybook'"),
    ("export PGPASSWORD={}", "export PGPASSWORD='{}'"),
]


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        for number, pair in enumerate(TEXTS):
            with contextlib.suppress(psycopg.Error):
                db.execute(pair[CONTROL].format(f"hunter{number}"))
        records = db.execute("SELECT statement, parameters FROM daybook.reads").fetchall()
        return [f"recorded: {record}" for record in records if "hunter" in str(record)]


run(check)
