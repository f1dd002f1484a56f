"""A projection that has lost the log sends its idle clients away, and no longer delays a REVOKE.

Steps: first the whole log stands still for 14 s. Then only proj3 loses it, for as long, and a privilege is revoked.
Expected: the first costs no connection. After the second, proj3 has closed an idle one with 57P01, the REVOKE
takes under 0.5 s, and a transaction that was left open there reads nothing. CONTROL=1 leaves the second out.
"""

import os
import select
import time

import psycopg
from links import Linked
from rig import run

OUTAGE = 14


def was_told_to_leave(db: psycopg.Connection) -> bool:
    return bool(select.select([db], [], [], 0)[0])


def state_of(db: psycopg.Connection, query: str) -> str:
    try:
        db.execute(query)
    except psycopg.DatabaseError as error:
        return str(error.sqlstate)
    return "an answer"


def lose_whole_log(c: Linked) -> list[str]:
    idle = {name: c.connect(name) for name in c.projections}
    c.pause(*c.logs)
    time.sleep(OUTAGE)
    c.resume(*c.logs)
    c.settle()
    closed = [name for name, db in idle.items() if was_told_to_leave(db)]
    return [f"{name} closed a connection over an outage of the whole log" for name in closed]


def lose_one_projection(c: Linked, admin: psycopg.Connection, past: str) -> list[str]:
    idle, auditor = c.connect("proj3"), c.connect("proj3", user="auditor", password="pw")
    auditor.execute("BEGIN")
    auditor.execute(past)
    for log in c.logs:
        c.links["proj3", log].is_held = c.links[log, "proj3"].is_held = True
    time.sleep(OUTAGE)
    began = time.monotonic()
    admin.execute("REVOKE SELECT ON rx FROM auditor")
    took = time.monotonic() - began
    print(f"the REVOKE took {took:.3f} s")
    ending = state_of(idle, "SELECT 1") if was_told_to_leave(idle) else "nothing"
    return (
        [f"the REVOKE took {took:.1f} s"] * (took > 0.5)
        + [f"the idle client was told {ending}"] * (ending != "57P01")
        + ["the revoked role still reads"] * (state_of(auditor, past) == "an answer")
    )


def check() -> list[str]:
    with Linked(3, 3) as c:
        wrong = lose_whole_log(c)
        admin = c.connect()
        admin.execute("CREATE TABLE rx (id INT PRIMARY KEY)")
        admin.execute("CREATE ROLE auditor LOGIN PASSWORD 'pw'")
        # A strict role would be refused anyway, because its record could not commit.
        admin.execute("ALTER ROLE auditor SET daybook.read_log = 'synced'")
        admin.execute("GRANT SELECT ON rx TO auditor")
        [(position,)] = admin.execute("INSERT INTO rx VALUES (1) RETURNING _position")
        if os.environ.get("CONTROL") == "1":
            return wrong
        return wrong + lose_one_projection(c, admin, f"SELECT id FROM rx AS OF POSITION {position}")


run(check)
