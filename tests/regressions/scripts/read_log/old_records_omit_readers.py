"""`readers()` omits upserts from the past, and repeats under other names, that 0.5.0 recorded (P88).

Steps: on that release, each case sees record 1 of rx in a session of its own.
Upgrade, and ask readers(). Expected: each such session, and none that only used other tables. Got: some are missing.
CONTROL=1 sends no repeat, and lets the upsert read a position at which its target exists.
"""

import os

from rig import Cluster, run
from stored import Stored

CONTROL = os.environ.get("CONTROL") == "1"
TRIES = 1 if CONTROL else 2
SWAP = "ALTER TABLE rx RENAME TO t; ALTER TABLE spare RENAME TO rx; ALTER TABLE t RENAME TO spare"


def cases(before: str, named: str) -> list[tuple[str, list[str]]]:
    upsert = f"""INSERT INTO rx (id) SELECT id FROM spare AS OF POSITION {before}
        ON CONFLICT (id) DO UPDATE SET id = 9"""
    restore = f"INSERT INTO copy SELECT drug FROM intake AS OF POSITION {named} RETURNING drug"
    other = f"INSERT INTO copy SELECT drug FROM spare AS OF POSITION {named} RETURNING drug"
    label = "SET LOCAL daybook.request_id = '{}'".format
    swapped = ["INSERT INTO copy VALUES ('')", SWAP, "SELECT drug FROM spare", SWAP]
    return [
        ("upsert", [upsert, "SELECT drug FROM rx WHERE id = 9", "ROLLBACK"]),
        *[("old name", [label(1), restore, "COMMIT"])] * TRIES,
        *[("other table", [label(2), other, "COMMIT"])] * TRIES,
        *[("swap", [label(3), *swapped, "COMMIT"])] * TRIES,
    ]


def make(c: Cluster) -> object:
    db, sessions = c.connect(), {}
    db.execute("""CREATE TABLE spare (id int PRIMARY KEY, drug text); CREATE TABLE copy (drug text);
        INSERT INTO spare VALUES (1, 'aspirin')""")
    [(before,)] = db.execute("SHOW daybook.position")
    db.execute("CREATE TABLE intake (id int PRIMARY KEY, drug text)")
    db.execute("INSERT INTO intake VALUES (1, 'secret')")
    [(named,)] = db.execute("SHOW daybook.position")
    db.execute("ALTER TABLE intake RENAME TO rx; CREATE TABLE intake (id int, drug text)")
    for name, steps in cases(named if CONTROL else before, named):
        with c.connect() as ann:
            results = [ann.execute(sql) for sql in ["BEGIN", *steps]]
            rows = [it.fetchall() for it in results if it.description]
            sessions[ann.info.backend_pid] = name, "secret" in str(rows)
    assert sum(saw for _, saw in sessions.values()) == 1 + 2 * TRIES
    return sessions


def check() -> list[str]:
    with Stored("0.5.0", make) as c:
        sessions = c.made
        listed = c.connect().execute("SELECT session FROM daybook.readers('rx', '1')").fetchall()
        return [
            f"{name}: it is {'omitted' if saw else 'listed in vain'}"
            for session, (name, saw) in sessions.items()
            if saw != ((session,) in listed)
        ]


run(check)
