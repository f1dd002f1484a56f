"""In a repeat under a request id, ROLLBACK TO and RELEASE undo nothing, so the session goes on with wrong settings.

Steps: a transaction with a request id changes a setting, or opens a cursor, inside a savepoint, and leaves the
savepoint. It commits. As after a lost reply, the very same statements are sent again on a new connection.

Expected (P14): the repeat gets the first results and position, and leaves its session as the first try did.
Got: what the savepoint should have undone stays in force.
- After the repeat, a plain SELECT silently answers from the past (P51).
- After the repeat, the session's next write is saved under the person that was rolled back.
- The repeat of a write that committed fails with 25006 or 42P03, and its COMMIT answers ROLLBACK (P5, P14).

CONTROL=1 gives the second run an id of its own, so that it is no repeat.
"""

import os
from typing import Any

import psycopg
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"
WRITE = "UPDATE rx SET fills = fills + 1 WHERE id = 1"
READ = "SELECT fills FROM rx WHERE id = 1"
CURSOR = "DECLARE c CURSOR FOR SELECT id FROM rx"


def send(db: psycopg.Connection[Any], request: str, statements: list[str]) -> str:
    """Says how the transaction ended."""
    try:
        for sql in ("BEGIN", f"SET LOCAL daybook.request_id = '{request}'", *statements):
            db.execute(sql.encode())
    except psycopg.Error as error:
        return f"{error.sqlstate}, then {db.execute('COMMIT').statusmessage}"
    return str(db.execute("COMMIT").statusmessage)


def check() -> list[str]:
    wrong = []
    with Cluster(logs=3, projections=2) as c, c.connect() as admin:
        admin.execute("CREATE TABLE rx (id INT PRIMARY KEY, fills INT)")
        admin.execute("INSERT INTO rx VALUES (1, 0), (2, 0)")
        past = f"daybook.as_of_position = {admin.info.parameter_status('daybook.position')}"
        cases = {
            "a look at the past": [WRITE, "SAVEPOINT s", f"SET {past}", READ, "ROLLBACK TO s"],
            "another person": [
                "SAVEPOINT s",
                "SET daybook.person = 'bo'",
                READ,
                "ROLLBACK TO s",
                WRITE,
            ],
            "a local look at the past": [
                "SAVEPOINT s",
                f"SET LOCAL {past}",
                READ,
                "ROLLBACK TO s",
                WRITE,
            ],
            "a read-only part": [
                "SAVEPOINT s",
                "SET TRANSACTION READ ONLY",
                READ,
                "RELEASE s",
                WRITE,
            ],
            "a cursor": ["SAVEPOINT s", CURSOR, "ROLLBACK TO s", CURSOR, WRITE],
        }
        for case, statements in cases.items():
            with c.connect("proj1") as first:
                first.execute("SET daybook.person = 'ana'")
                assert send(first, case, statements) == "COMMIT"
            with c.connect("proj2") as db:
                db.execute("SET daybook.person = 'ana'")
                ended = send(db, f"{case} again" if CONTROL else case, statements)
                if ended != "COMMIT":
                    wrong.append(f"{case}: the repeat of a committed write got {ended}")
                    continue
                seen, true = (conn.execute(READ).fetchall() for conn in (db, admin))
                if seen != true:
                    wrong.append(
                        f"{case}: after the repeat, a plain SELECT gave {seen}, and the row has {true}"
                    )
                    continue
                db.execute("UPDATE rx SET fills = 7 WHERE id = 2")
                [(person,)] = admin.execute("SELECT _person FROM rx WHERE id = 2")
                if person != "ana":
                    wrong.append(
                        f"{case}: after the repeat, ana's next write was saved under {person!r}"
                    )
    return wrong


run(check)
