"""A check or a policy that 0.5.0 stored spells only built-in types, for everybody (P20, P114, P181).

Steps: 0.5.0 stores ones that spell a type. Upgrade, and use each under two paths.
Expected: a built-in type passes. An enum's row is never saved.
CONTROL=1 leaves the enum out.
"""

import os
from contextlib import suppress

import psycopg
from rig import Cluster, run
from stored import Stored

TYPES = ["integer", "bpchar[]"] + ["public.state"] * (os.environ.get("CONTROL") != "1")
UNSPELT = (psycopg.errors.FeatureNotSupported, psycopg.errors.UndefinedObject)
REFUSALS = {
    "spelt": UNSPELT,
    "formatted": UNSPELT,
    "named": UNSPELT,
    "guarded": (psycopg.errors.InsufficientPrivilege,),
}
SCHEMA = """CREATE TYPE state AS ENUM ('open'); CREATE ROLE clerk;
CREATE TABLE spelt (ty bigint CHECK (ty::regtype::text <> 'state'));
CREATE TABLE formatted (ty bigint CHECK (format_type(ty::oid, NULL) <> 'state'));
CREATE TABLE guarded (ty bigint); ALTER TABLE guarded ENABLE ROW LEVEL SECURITY;
CREATE POLICY p ON guarded USING (ty::regtype::text <> 'state');
CREATE TABLE named (name text CHECK (name::regtype IS NOT NULL));
GRANT ALL ON named, spelt, formatted, guarded TO clerk"""


def make(c: Cluster) -> None:
    c.connect().execute(SCHEMA)


def check() -> list[str]:
    wrong = []
    with Stored("0.5.0", make) as c:
        db = c.connect()
        for path in "public", "":
            db.execute(f"SET ROLE clerk; SET search_path = '{path}'")
            for table, refusals in REFUSALS.items():
                saved = []
                for ty in TYPES:
                    with suppress(*refusals):
                        cast = "" if table == "named" else "::regtype::bigint"
                        db.execute(f"INSERT INTO public.{table} VALUES ('{ty}'{cast})")
                        saved.append(ty)
                wrong += [f"under '{path}', {table} took {saved}"] * (saved != TYPES[:2])
    return wrong


run(check)
