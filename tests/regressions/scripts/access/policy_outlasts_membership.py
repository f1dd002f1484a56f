"""A policy admits rows by `pg_has_role`. Once the membership is revoked, no cursor or repeat may give them.

CONTROL=1 names the role in the policy's TO instead.
"""

import os

import psycopg
from rig import Cluster, run

POLICY = (
    "TO south USING (shop = 'south')"
    if os.environ.get("CONTROL")
    else "USING (pg_has_role(shop, 'MEMBER'))"
)
SETUP = f"""
    CREATE ROLE south; CREATE ROLE staff IN ROLE south;
    CREATE ROLE ann LOGIN PASSWORD 'pw' IN ROLE staff;
    CREATE TABLE rx (id int PRIMARY KEY, shop text, n int); GRANT ALL ON rx TO PUBLIC;
    INSERT INTO rx SELECT id, 'south', 0 FROM generate_series(1, 5) id;
    ALTER TABLE rx ENABLE ROW LEVEL SECURITY; CREATE POLICY own ON rx {POLICY}"""
RECEIPTS = "SELECT daybook.receipt('SELECT * FROM rx', '{}', NULL) FROM generate_series(1, 5)"
REPEAT = "SET daybook.request_id = 'one'; UPDATE rx SET n = n + 1 RETURNING shop"
# What opens each, and what takes rows from it.
ROUTES = [
    ("BEGIN; DECLARE c CURSOR FOR SELECT * FROM rx", "FETCH 1 c"),
    ("DECLARE c CURSOR WITH HOLD FOR SELECT * FROM history('rx')", "FETCH 1 c"),
    (f"DECLARE c CURSOR WITH HOLD FOR {RECEIPTS}", "FETCH 1 c"),
    (REPEAT, REPEAT),
]


def told(db: psycopg.Connection, sql: str) -> str:
    try:
        cursor = db.execute(sql.encode())
        while cursor.nextset():
            pass
        return repr(cursor.fetchall())
    except psycopg.Error as error:
        return str(error.sqlstate)


def check() -> list[str]:
    with Cluster() as cluster, cluster.connect() as admin:
        admin.execute(SETUP.encode())
        routes = [(cluster.connect(user="ann", password="pw"), *route) for route in ROUTES]
        for db, start, _ in routes:
            db.execute(start.encode())
        admin.execute("CREATE ROLE other; GRANT other TO ann")
        wrong = [
            f"{start}: expected rows after a grant, got {got}"
            for db, start, more in routes
            if "south" not in (got := told(db, more))
        ]
        admin.execute("REVOKE south FROM staff")
        return wrong + [
            f"{start}: expected a refusal after the revoke, got {got:.80}"
            for db, start, more in routes
            if (got := told(db, more)) != ("40003" if more == REPEAT else "42501")
        ]


run(check)
