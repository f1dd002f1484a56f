"""After a schema change of its own, a transaction's SET ROLE denies a role that was acknowledged before.

Promise: P13, an error is true of a committed state no older than the request. P9.
Steps: A begins and makes a table. B makes the role north, and is acknowledged. A sends SET ROLE north
  in a savepoint, goes on from its error, and commits.
Expected: SET ROLE succeeds, as a GRANT to north would there. Or the commit gets 40001.
Got: 22023, role "north" does not exist, in a transaction that commits after CREATE ROLE.
CONTROL=1 has A insert a row in place of making a table.
"""

import os

import psycopg
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"


def check() -> list[str]:
    with Cluster() as c, c.connect() as a, c.connect() as b:
        a.execute("CREATE TABLE rx (id INT PRIMARY KEY)")
        a.execute("BEGIN")
        a.execute("INSERT INTO rx VALUES (1)" if CONTROL else "CREATE TABLE stock (n INT)")
        a.execute("SAVEPOINT s")
        b.execute("CREATE ROLE north")
        try:
            a.execute("SET ROLE north")
            return []
        except psycopg.errors.InvalidParameterValue:
            a.execute("ROLLBACK TO s")
        try:
            a.execute("COMMIT")
        except psycopg.errors.SerializationFailure:
            return []
        return ["told that north does not exist, it committed after north was made"]


run(check)
