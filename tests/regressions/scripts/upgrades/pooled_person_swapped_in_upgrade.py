"""Before cluster version 8, behind PgBouncer, a write is saved under another client's person and reason.

Needs DAYBOOK_SIXTH. Steps: a cluster of 0.6.0 has proj1 upgraded, and PgBouncer with one connection is in front of it.
Alice sends SET daybook.person = 'alice', Bob sends his own, and Alice inserts a row.
Expected: 55000 or her own name, as after version 8. Got: the row is Bob's. CONTROL=1 upgrades every node.
"""

import os
import time

import pooler
import psycopg
import rig
from rig import Cluster, run

NEW = rig.DAYBOOK


def check():
    rig.DAYBOOK, wrong = os.environ["DAYBOOK_SIXTH"], []
    with Cluster(projections=2) as c:
        c.connect().execute(
            "CREATE TABLE rx (n int); CREATE ROLE app LOGIN PASSWORD 'pw'; GRANT ALL ON rx TO app"
        )
        rig.DAYBOOK = NEW
        upgraded = list(c.ports) if os.environ.get("CONTROL") else ["proj1"]
        c.stop(*upgraded)
        c.start(*upgraded)
        c.settle()
        time.sleep(5)
        with pooler.pgbouncer(c, 1) as port:
            url = f"host=127.0.0.1 port={port} user=app password=pw dbname=daybook"
            alice, bob = (
                psycopg.connect(url, autocommit=True, prepare_threshold=None) for _ in "ab"
            )
            alice.execute("SET daybook.person = 'alice'")
            bob.execute("SET daybook.person = 'bob'")
            try:
                alice.execute("INSERT INTO rx VALUES (1)")
            except psycopg.Error as error:
                print("refused:", error.sqlstate)
            for (person,) in c.connect().execute("SELECT _person FROM rx"):
                if person != "alice":
                    wrong.append(f"Alice's row is saved under the person {person!r}")
    return wrong


run(check)
