"""Finished work in parts, or the feed, answers for another table than the name now means.

Steps: finish work in parts, and send the same call under another schema's path. Then swap two tables'
names in a transaction, and ask for the changes of one.
Expected: each is about the table that a query would read, or is refused. The first path still gets its count.
CONTROL=1 keeps the path and the names.
"""

import os
from contextlib import suppress

import psycopg
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"
CALL = "CALL daybook.in_parts('units', $$UPDATE rx SET dose = 60$$)"
SWAP = "ALTER TABLE rx RENAME TO t; ALTER TABLE other RENAME TO rx; ALTER TABLE t RENAME TO other"


def check() -> list[str]:
    wrong = []
    with Cluster() as c, c.connect() as db:
        db.execute("""CREATE SCHEMA north; CREATE TABLE rx AS SELECT 1 AS dose;
            CREATE TABLE north.rx AS SELECT 2 AS dose; CREATE TABLE other AS SELECT 3 AS dose""")
        db.execute(CALL)
        db.execute(f"SET search_path = {'public' if CONTROL else 'north'}")
        with suppress(psycopg.errors.InvalidParameterValue):
            db.execute(CALL)
            [(dose,)] = db.execute("SELECT dose FROM rx")
            wrong += [f"the work is said to be done, and the dose is {dose}"] * (dose != 60)
        db.execute("SET search_path = public, north")
        assert db.execute(CALL).fetchall() == [(1,)]

        db.execute(f"BEGIN; RESET search_path; {'CREATE TABLE t (id int)' if CONTROL else SWAP}")
        [(dose,)] = db.execute("SELECT dose FROM rx")
        try:
            [*_, (last,)] = db.execute("SELECT new -> 'dose' FROM daybook.changes(0, 'rx')")
            wrong += [f"the table has {dose}, and its feed ends with {last}"] * (last != dose)
        except psycopg.errors.FeatureNotSupported:
            assert not CONTROL
    return wrong


run(check)
