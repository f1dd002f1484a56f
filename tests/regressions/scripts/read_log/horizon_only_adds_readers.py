"""A move of the horizon may add `possible` rows to readers(), and changes nothing else.

Steps: one person reads a prescription, and another searches for a patient that it never had. It is changed.
An officer asks inside BEGIN, the horizon passes the version that they could have seen, and the officer asks again.
Expected: the same records, and the same certain reader. The search can no longer be cleared, so it is now possible.

With CONTROL=1 the horizon stays, and so does the answer.
"""

import os

from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"
READERS = "SELECT person, certainty FROM daybook.readers('rx', '1') WHERE person > '' ORDER BY 1"
RECORDS = "SELECT person, time, entry FROM daybook.reads WHERE person > '' ORDER BY 1"


def check() -> list[str]:
    with Cluster() as c, c.connect() as admin, c.connect() as officer:
        admin.execute("CREATE TABLE rx (id int PRIMARY KEY, patient int, fills int)")
        admin.execute("INSERT INTO rx VALUES (1, 7, 0)")
        for person, condition in (("ann", "id = 1"), ("bob", "patient = 8")):
            admin.execute(f"SET daybook.person = '{person}'")
            admin.execute(f"SELECT * FROM rx WHERE {condition}")
        admin.execute("RESET daybook.person")
        admin.execute("UPDATE rx SET fills = 1")
        changed = admin.info.parameter_status("daybook.position")
        officer.execute("BEGIN READ ONLY")
        before, records = (officer.execute(sql).fetchall() for sql in (READERS, RECORDS))
        assert before == [("ann", "certain")], before
        if not CONTROL:
            admin.execute(f"CALL daybook.advance_horizon({changed})")
        expected = before + ([] if CONTROL else [("bob", "possible")])
        inside, again = (officer.execute(sql).fetchall() for sql in (READERS, RECORDS))
        officer.execute("COMMIT")
        after = officer.execute(READERS).fetchall()
        print(f"inside the transaction: {inside}")
        if inside in (before, expected) and after == expected and again == records:
            return []
        return [f"expected {expected}, got {inside} and {after}; {records} became {again}"]


run(check)
