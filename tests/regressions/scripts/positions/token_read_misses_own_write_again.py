"""A session that carries a position token does not see its own last write. No fault is needed.

Steps: a session sets `daybook.min_position` to a token, or names one with `AT LEAST POSITION`. It then updates a row,
is told its position, and reads the row back on the same connection. It does so 1,000 times in each form.
With CONTROL=1 it carries no token.
Expected: a session's next statement sees its own last write (P10), and its position does not fall.
Got: one to five reads in a hundred show the row from before the update, at a position below the write's.
"""

import os

from rig import Cluster, run

CONTROL = bool(os.environ.get("CONTROL"))
TRIES = 1000


def check() -> list[str]:
    wrong = []
    with Cluster(logs=3) as c:
        setup = c.connect()
        setup.execute("CREATE TABLE rx (id int PRIMARY KEY, quantity int)")
        setup.execute("INSERT INTO rx VALUES (1, 0)")
        token = setup.info.parameter_status("daybook.position")
        forms = {
            "daybook.min_position": (f"SET daybook.min_position = {token}", ""),
            "AT LEAST POSITION": ("RESET ALL", f"AT LEAST POSITION {token}"),
        }
        for form, (setting, clause) in forms.items():
            db, missed = c.connect(), []
            if CONTROL:
                setting, clause = "RESET ALL", ""
            db.execute(setting)
            for quantity in range(1, TRIES + 1):
                db.execute("UPDATE rx SET quantity = %s WHERE id = 1", (quantity,))
                written = db.info.parameter_status("daybook.position")
                [(seen,)] = db.execute(f"SELECT quantity FROM rx {clause} WHERE id = 1").fetchall()
                if seen != quantity:
                    read = db.info.parameter_status("daybook.position")
                    missed.append(
                        f"wrote {quantity} at position {written}, then read {seen} at {read}"
                    )
            if missed:
                wrong.append(
                    f"with {form}, {len(missed)} of {TRIES} reads missed the write: {missed[0]}"
                )
    return wrong


run(check)
