"""An expression about names has one value, wherever it stands (P195, P207, P184).

Steps: a role with its own schema computes each value by SELECT. It then saves it by INSERT, UPDATE, a query of
the past and an argument of EXECUTE, and asks for a receipt. A transaction also gives EXECUTE its own new table.
Expected: SELECT's value each time. A receipt may be refused.
CONTROL=1 uses only values that need no catalog.
"""

import json
import os

import psycopg
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"
PLAIN = ["pg_typeof(1)::text", "format_type(23, NULL)", "session_user::text -- the login\n"]
NAMED = [
    "'rx'::regclass",
    "'public.rx'::regclass::text",
    "'state'::regtype::text",
    "'north'::regnamespace::text",
    "format_type({state}, NULL)",
    "concat({state}::regtype)",
    "to_jsonb('rx'::regclass)::text",
    "current_user || current_schema -- both\n",
    "has_schema_privilege('north', 'USAGE')::text",
    "daybook.table_id('rx')::text",
]
WRITES = [
    "INSERT INTO said VALUES ({}) RETURNING v",
    "UPDATE said SET v = {} RETURNING v",
    "INSERT INTO said SELECT {} FROM rx AS OF POSITION {position} RETURNING v",
    "EXECUTE inferred ({})",
    "EXECUTE declared ({})",
]


def check() -> list[str]:
    wrong = []
    with Cluster() as c, c.connect() as db:
        db.execute("CREATE TABLE rx (id int); GRANT SELECT ON rx TO PUBLIC")
        db.execute("CREATE ROLE north; CREATE SCHEMA AUTHORIZATION north")
        db.execute("""SET ROLE north; CREATE TYPE state AS ENUM ('a'); CREATE TABLE rx AS SELECT 1 AS id;
            CREATE TABLE said (v text); PREPARE inferred AS INSERT INTO said VALUES ($1) RETURNING v;
            PREPARE declared (text) AS INSERT INTO said VALUES ($1) RETURNING v""")
        [(state, position)] = db.execute(
            "SELECT 'state'::regtype::oid, current_setting('daybook.position')"
        )

        def ask(sql: str) -> object:
            try:
                return db.execute(sql).fetchall()[0][0]
            except psycopg.Error as error:
                return error

        for value in (it.format(state=state) for it in PLAIN + ([] if CONTROL else NAMED)):
            expected = ask(f"SELECT ({value})::text")
            for write in (it.format(value, position=position) for it in WRITES):
                if (got := ask(write)) != expected:
                    wrong.append(f"{write}: expected {expected}, got {got}")
            receipt = ask(f"SELECT daybook.receipt($$SELECT {value}$$, '{{}}', NULL)")
            if isinstance(receipt, str) and json.dumps([[expected]]) not in receipt.replace(
                "\\", ""
            ):
                wrong.append(f"the receipt of {value} lacks {expected}")
        if not CONTROL:
            with db.transaction():
                db.execute("CREATE TABLE own (id int)")
                if (got := ask("EXECUTE inferred (to_regclass('own'))")) != "own":
                    wrong.append(f"EXECUTE saved {got} for its transaction's own table")
    return wrong


run(check)
