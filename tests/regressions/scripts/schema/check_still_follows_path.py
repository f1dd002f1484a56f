"""A new check or default still follows each writer's search_path, if a function looks the name up (the rest of W205).

Steps: no fault. Two schemas each have `rx`. A default is `pg_get_serial_sequence('rx', 'id')`, and checks use that
function and `pg_table_is_visible`. One row is written under each path.
Expected: the definition is refused, or both writers get the same (P20, P114; schema.md: it "cannot convert between a
name and an OID").
Got: two defaults, and a row that one writer saved fails its check for the other.
CONTROL=1 gives both writers one path.
"""

import os

import psycopg
from rig import Cluster, run

PATHS = ["public", "public" if os.environ.get("CONTROL") == "1" else "north"]
CASES = [
    ("text DEFAULT pg_get_serial_sequence('rx', 'id')", "DEFAULT"),
    ("text CHECK (pg_get_serial_sequence(v, 'id') IS NOT NULL)", "'rx'"),
    ("bigint CHECK (pg_table_is_visible(v))", "'public.rx'::regclass::oid"),
]


def check() -> list[str]:
    wrong = []
    with Cluster() as c, c.connect() as db:
        db.execute(
            "CREATE SCHEMA north; CREATE TABLE rx (id serial); CREATE TABLE north.rx (id int)"
        )
        for n, (column, value) in enumerate(CASES):
            try:
                db.execute(f"CREATE TABLE public.t{n} (v {column})")
            except psycopg.errors.FeatureNotSupported:
                continue
            got: list[object] = []
            for path in PATHS:
                db.execute(f"SET search_path = {path}")
                try:
                    insert = f"INSERT INTO public.t{n} VALUES ({value}) RETURNING v"
                    got.append(db.execute(insert).fetchall())
                except psycopg.DatabaseError as error:
                    got.append(error.sqlstate)
            if got[0] != got[1]:
                wrong.append(f"{column} follows the writer's path: {got}")
    return wrong


run(check)
