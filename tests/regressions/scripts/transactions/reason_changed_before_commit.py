"""A write is saved without the reason that it was made under, or with another write's.

Steps: set a reason and write. Before the commit, reset the reason, or set another and write again.
Expected: 25001 and nothing saved. With a commit between, each write has its own reason.
Got: success. The first write had no reason, or the second's.
CONTROL=1 leaves out the changes before the commit.
"""

from rig import Cluster, run
from tries import CONTROL, answer, differs

FIRST = "SET daybook.reason = 'mistyped'; INSERT INTO rx VALUES (1)"
SECOND = "SET LOCAL daybook.reason = 'refill'; INSERT INTO rx VALUES (2)"
CHANGES = [
    "RESET daybook.reason",
    "RESET ALL",
    "SELECT set_config('daybook.reason', NULL, true)",
    SECOND,
    f"SAVEPOINT s; {SECOND}",
]
ACCEPTED = {
    f"BEGIN; {FIRST}; COMMIT; BEGIN; {SECOND}; COMMIT": [(1, "mistyped"), (2, "refill")],
    f"BEGIN; {FIRST}; {FIRST}; COMMIT": [(1, "mistyped")] * 2,
    f"BEGIN; INSERT INTO rx VALUES (1); {SECOND}; COMMIT": [(1, "refill"), (2, "refill")],
    f"BEGIN; SAVEPOINT s; {FIRST}; ROLLBACK TO s; {SECOND}; COMMIT": [(2, "refill")],
    f"BEGIN; SET LOCAL daybook.reason = 'new'; SAVEPOINT s; INSERT INTO rx VALUES (1); ROLLBACK TO s; {SECOND}; COMMIT": [
        (2, "refill")
    ],
}


def check() -> list[str]:
    with Cluster() as c, c.connect() as admin:
        admin.execute("CREATE TABLE rx (id INT)")

        def outcome(script: str) -> object:
            admin.execute("DELETE FROM rx")
            with c.connect() as db:
                said = answer(db, script)
            query = "SELECT id, _reason FROM history('rx') WHERE _position > %s ORDER BY id"
            since = int(admin.info.parameter_status("daybook.position") or "")
            return said, admin.execute(query, [since]).fetchall()

        wrong = []
        for change in [] if CONTROL else CHANGES:
            wrong += differs(change, outcome(f"BEGIN; {FIRST}; {change}; COMMIT"), ("25001", []))
        if not CONTROL:
            wrong += differs("outside BEGIN", outcome(f"{FIRST}; {CHANGES[0]}"), ("25001", []))
        for script, rows in ACCEPTED.items():
            wrong += differs(script, outcome(script), ("ok", rows))
        return wrong


run(check)
