"""A session that has a position token does not see its own last write.

Steps: no fault. A session sets `daybook.min_position` to a token, once. It then updates a row and reads it back, 300 times.
It does the same with `AT LEAST POSITION token` in the query.
Expected: each read shows the session's own acknowledged write, as it does with no token.
Got: up to a quarter of the reads show the value from before the write, and `daybook.position` goes back below the write's.
CONTROL=1 gives no token.
"""

import os

from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"
TRIES = 300


def check() -> list[str]:
    wrong = []
    with Cluster(logs=3, projections=2) as c:
        with c.connect() as db:
            db.execute(
                "CREATE TABLE rx (id int PRIMARY KEY, quantity int); INSERT INTO rx VALUES (1, 0)"
            )
            token = int(db.info.parameter_status("daybook.position"))
        value = 0
        for how in "daybook.min_position", "AT LEAST POSITION":
            for projection in c.projections:
                with c.connect(projection) as db:
                    clause = (
                        f"AT LEAST POSITION {token}"
                        if how == "AT LEAST POSITION" and not CONTROL
                        else ""
                    )
                    if how == "daybook.min_position" and not CONTROL:
                        db.execute(f"SET daybook.min_position = {token}")
                    missed = []
                    for _ in range(TRIES):
                        value += 1
                        db.execute("UPDATE rx SET quantity = %s WHERE id = 1", [value])
                        wrote_at = db.info.parameter_status("daybook.position")
                        got = db.execute(
                            f"SELECT quantity FROM rx {clause} WHERE id = 1"
                        ).fetchall()[0][0]
                        if got != value:
                            read_at = db.info.parameter_status("daybook.position")
                            missed.append(
                                f"wrote {value} at {wrote_at}, then read {got} at {read_at}"
                            )
                    if missed:
                        wrong.append(
                            f"with {how} on {projection}, {len(missed)} of {TRIES} reads missed the session's own write: "
                            f"{missed[0]}"
                        )
    return wrong


run(check)
