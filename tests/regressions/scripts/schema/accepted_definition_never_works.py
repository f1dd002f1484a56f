"""A policy or a check that spells a type's name is accepted, and then hides or refuses every such row.

Steps: no fault. A policy is `ty::regtype::text <> 'bytea'`, for an enum. One check is `name::regtype IS NOT NULL`, and
another has `format_type` of a built-in type, `character[]`, which schema.md allows.
Expected: each definition is refused (0A000), as one with `regclass` is, or it works (P181, P114).
Got: the clerk silently sees no row. The first insert is told that `public.state` does not exist, and the second gets 0A000.
CONTROL=1 uses `integer` for both types.
"""

import os

import psycopg
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"
OWN, BUILT_IN = ("integer", "integer") if CONTROL else ("public.state", "bpchar[]")
CASES = [
    (
        f"""CREATE TABLE a AS SELECT '{OWN}'::regtype::oid::bigint AS ty;
        ALTER TABLE a ENABLE ROW LEVEL SECURITY; GRANT ALL ON a TO clerk;
        CREATE POLICY p ON a USING (ty::regtype::text <> 'bytea')""",
        "SELECT count(*) FROM a",
    ),
    (
        "CREATE TABLE b (name text CHECK (name::regtype IS NOT NULL)); GRANT ALL ON b TO clerk",
        f"INSERT INTO b VALUES ('{OWN}') RETURNING 1",
    ),
    (
        "CREATE TABLE c (ty bigint CHECK (format_type(ty, NULL) <> '???')); GRANT ALL ON c TO clerk",
        f"INSERT INTO c VALUES ('{BUILT_IN}'::regtype::oid) RETURNING 1",
    ),
]


def check() -> list[str]:
    wrong = []
    with Cluster() as c, c.connect() as admin:
        admin.execute("CREATE ROLE clerk LOGIN PASSWORD 'pw'; CREATE TYPE state AS ENUM ('open')")
        clerk = c.connect(user="clerk", password="pw")
        for definition, use in CASES:
            try:
                admin.execute(definition)
            except psycopg.errors.FeatureNotSupported:
                continue
            got: object
            try:
                got = clerk.execute(use).fetchall()
            except psycopg.DatabaseError as error:
                got = f"{error.sqlstate} {error.diag.message_primary}"
            if got != [(1,)]:
                wrong.append(f"{use}: expected 1, got {got}")
    return wrong


run(check)
