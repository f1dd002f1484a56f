"""A repeat that is given stored rows is a read, and readers() lists it (P88, P242).

Steps: one request gives rx's name to another table and back, and reads rx meanwhile as `spare`.
Expected: readers('rx', '1') has the sessions of the first try and of the repeat.
Got: only the first.
CONTROL=1 reads rx by its own name.
"""

import os

from rig import Cluster, run

SWAP = "ALTER TABLE rx RENAME TO t; ALTER TABLE spare RENAME TO rx; ALTER TABLE t RENAME TO spare"
STEP, NAME = ("SELECT 1", "rx") if os.environ.get("CONTROL") == "1" else (SWAP, "spare")


def check() -> list[str]:
    wrong = []
    with Cluster() as c, c.connect() as db:
        db.execute("""CREATE TABLE rx (id int PRIMARY KEY, drug text); INSERT INTO rx VALUES (1, 'secret');
            CREATE TABLE spare (id int PRIMARY KEY, drug text); CREATE TABLE notes (n int)""")
        for sending in ("first try", "repeat"):
            with c.connect() as ann:
                [session] = ann.execute("SELECT pg_backend_pid()")
                ann.execute("BEGIN; SET LOCAL daybook.request_id = 'swap-1'")
                ann.execute(f"INSERT INTO notes VALUES (1); {STEP}")
                assert ann.execute(f"SELECT drug FROM {NAME}").fetchall() == [("secret",)]
                ann.execute(f"{STEP}; COMMIT")
            listed = db.execute("SELECT session FROM daybook.readers('rx', '1')").fetchall()
            if session not in listed:
                wrong.append(f"the {sending} showed the record, and readers() lacks its session")
    return wrong


run(check)
