"""The upgrade changes what daybook.reads says at an old position, for records that hold no role's password.

Steps, on 0.3.0: a clerk is refused `SELECT password_changed_at FROM staff WHERE id = $1`, and reads help-desk tickets
whose action is 'create user' or 'reset password'. An auditor takes a receipt for the clerk's records. Upgrade.
Expected: the same rows at that position (P42), and a receipt that still passes a replay (P89).
Got: the refusal is `SELECT password ...` with no table or key, the read has lost its key, and the receipt fails.

With CONTROL=1 the word is `passcode`.
"""

import contextlib
import os
import time

import psycopg
from rig import Cluster, daybook, run
from stored import Stored

WORD = "passcode" if os.environ.get("CONTROL") == "1" else "password"
RECORDS = "SELECT kind, statement, parameters FROM daybook.reads WHERE role = 'clerk' AND kind <> 'login' ORDER BY time"


def ask(c: Cluster, at: int) -> list[tuple[object, ...]]:
    with c.connect() as db:
        db.execute(f"SET daybook.as_of_position = {at}")
        return db.execute(RECORDS).fetchall()


def make(c: Cluster) -> object:
    admin, receipt = c.connect(), c.scratch / "receipt.json"
    admin.execute(f"CREATE TABLE staff (id text PRIMARY KEY, {WORD}_changed_at date)")
    admin.execute("CREATE TABLE tickets (id text PRIMARY KEY, action text)")
    admin.execute("CREATE ROLE clerk LOGIN PASSWORD 'pw'; GRANT SELECT ON tickets TO clerk")
    clerk = c.connect(user="clerk", password="pw")
    with contextlib.suppress(psycopg.errors.InsufficientPrivilege):
        clerk.execute(f"SELECT {WORD}_changed_at FROM staff WHERE id = 'ceo'")
    clerk.execute(
        f"SELECT * FROM tickets WHERE id = %s AND action IN ('create user', 'reset {WORD}')",
        ["T-7"],
    )
    time.sleep(1)
    [(at,)] = admin.execute("INSERT INTO tickets VALUES ('x') RETURNING _position")

    before = ask(c, at)
    daybook(
        "receipt", "--config", c.config, "--position", at, "--out", receipt, RECORDS
    ).check_returncode()
    c.stop(*c.projections, *c.logs)
    verify = ["receipt", "verify", receipt, "--keys", c.config, "--log", c.dir / "log1"]
    daybook(*verify).check_returncode()
    return at, before, verify


def check() -> list[str]:
    with Stored("0.3.0", make, projections=2) as c:
        at, before, verify = c.made
        wrong = [
            f"at {at}, {old} has become {new}"
            for old, new in zip(before, ask(c, at), strict=True)
            if old != new
        ]
        c.stop(*c.projections, *c.logs)
        if (verdict := daybook(*verify)).returncode:
            wrong.append(f"the true receipt fails: {verdict.stderr.strip()}")
        return wrong


run(check)
