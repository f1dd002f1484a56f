"""A stored name keeps its object under any path, rename or drop (P168, P114).

Steps: north and public each have a table, an index, a sequence and an enum of the same names. Store each kind
of definition that names one under the path `north, public`. Then make one change, and use the definition under
several paths. Give a view its own shown definition again too.
Expected: the first answer, unless the change is refused. A default, check or policy with a name as a constant
is refused when it is made, and so is an array constant.
CONTROL=1 makes no change, keeps the path, and stores none of those.
"""

import itertools
import os
from typing import Any

import psycopg
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"
OBJECTS = """CREATE TYPE {0}.state AS ENUM ({1}); CREATE TABLE {0}.rx (id int); CREATE INDEX by_id ON {0}.rx (id);
    CREATE SEQUENCE {0}.counter; INSERT INTO {0}.rx VALUES (length('{0}'))"""
VALUES = [
    "(SELECT id FROM rx)",
    "(SELECT id FROM history('rx'))",
    "'a'::state < 'b'",
    *(f"'{name}'::regclass::oid" for name in ("rx", "north.rx", "by_id", "counter")),
    *(f"'{name}'::regtype::oid" for name in ("state", "north.state", "state[]")),
    "(SELECT count(*) FROM pg_type WHERE oid::regtype = 'state'::regtype AND typtype::text <> 'state')",
    "'north'::regnamespace::oid",
    "(ARRAY['rx'::regclass])[1]::oid",
]
INSERT, READ = "INSERT INTO public.kept DEFAULT VALUES RETURNING *", "SELECT * FROM public.kept"
DEFINITIONS = [(f"CREATE VIEW public.kept AS SELECT ({it})::text AS v", READ) for it in VALUES] + [
    ("CREATE TABLE public.kept (v bool DEFAULT ('a'::state < 'b'))", INSERT),
    ("CREATE TABLE public.kept (v text DEFAULT 'a' CHECK (v::state < 'b'))", INSERT),
]
REFUSED = [
    "CREATE TABLE kept (v text DEFAULT 'rx'::regclass::oid::text)",
    "CREATE TABLE kept (v bigint CHECK (v <> 'state'::regtype::oid::bigint))",
    "CREATE DOMAIN kept AS text CHECK (VALUE <> 'north'::regnamespace::oid::text)",
    "CREATE DOMAIN kept AS text DEFAULT 'rx'::regclass::oid::text",
    "CREATE POLICY kept ON rx USING (pg_typeof(id) = 'state'::regtype)",
    "CREATE VIEW kept AS SELECT ('{rx}'::regclass[])[1]::oid::text AS v",
]
CHANGES = [
    "SELECT",
    "ALTER TABLE rx RENAME TO old; CREATE TABLE north.rx (id int)",
    "ALTER INDEX by_id RENAME TO old; ALTER SEQUENCE counter RENAME TO older",
    "ALTER TYPE state RENAME TO old; CREATE TYPE north.state AS ENUM ('b', 'a')",
    "CREATE SCHEMA south; ALTER TABLE rx SET SCHEMA south; ALTER TYPE state SET SCHEMA south",
    "ALTER SCHEMA north RENAME TO old; CREATE SCHEMA north; " + OBJECTS.format("north", "'b', 'a'"),
    "DROP TABLE rx",
    "DROP INDEX by_id; DROP SEQUENCE counter",
    "DROP TYPE state",
]


def is_refused(db: psycopg.Connection[Any], sql: str) -> bool:
    try:
        with db.transaction():
            db.execute(sql)
    except (psycopg.errors.FeatureNotSupported, psycopg.errors.DependentObjectsStillExist):
        return True
    return False


def answers(db: psycopg.Connection[Any], definition: str, use: str, change: str) -> list[object]:
    db.execute(definition)
    got: list[object] = [db.execute(use).fetchall()]
    try:
        is_refused(db, change)
        for path in ["north, public"] if CONTROL else ["north, public", "public", "''"]:
            db.execute(f"SET LOCAL search_path = {path}")
            got.append(db.execute(use).fetchall())
            if use == READ:
                [(shown,)] = db.execute("SELECT pg_get_viewdef('public.kept')")
                got.append(db.execute(shown).fetchall())
    except psycopg.Error as error:
        got.append(error)
    return got


def check() -> list[str]:
    wrong = []
    with Cluster() as c, c.connect() as db:
        db.execute("CREATE SCHEMA north; SET search_path = north, public")
        db.execute(OBJECTS.format("north", "'a', 'b'") + ";" + OBJECTS.format("public", "'b', 'a'"))
        for (definition, use), change in itertools.product(
            DEFINITIONS, CHANGES[:1] if CONTROL else CHANGES
        ):
            with db.transaction(force_rollback=True):
                got = answers(db, definition, use, change)
            if any(it != got[0] for it in got):
                wrong.append(f"{definition}, after {change[:50]}: {got}")
        for definition in [] if CONTROL else REFUSED:
            with db.transaction(force_rollback=True):
                if not is_refused(db, definition):
                    wrong.append(f"accepted: {definition}")
    return wrong


run(check)
