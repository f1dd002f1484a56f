"""A session that holds a token does not see the write that it has just been told is saved.

Steps, on a healthy cluster with no fault: a session is handed a token, and sets `daybook.min_position` to it, or
names it with AT LEAST POSITION. It updates a row, gets the acknowledgement, and at once reads that row again on the
same connection. It does so 300 times in each way.

Expected (P10): "A session's next statement sees its own last write."
Got: the row as it was before the session's own update. `daybook.position` then falls below the position that this
session was just given for the write, so a token that is taken after the read lacks the write too.

CONTROL=1 leaves the token out.
"""

import os

from rig import Cluster, run

ROUNDS = 300
CONTROL = os.environ.get("CONTROL") == "1"


def check() -> list[str]:
    wrong = []
    with Cluster(logs=5, projections=3) as c, c.connect() as admin:
        admin.execute("CREATE TABLE rx (id INT PRIMARY KEY, fills INT)")
        admin.execute("INSERT INTO rx VALUES (1, 0)")
        token, fills = admin.info.parameter_status("daybook.position"), 0
        ways = {
            "daybook.min_position": (f"SET daybook.min_position = {token}", ""),
            "AT LEAST POSITION": ("", f"AT LEAST POSITION {token}"),
        }
        for way, (setting, clause) in ways.items():
            missed = []
            for node in c.projections:
                with c.connect(node) as db:
                    if setting and not CONTROL:
                        db.execute(setting.encode())
                    for _ in range(ROUNDS // len(c.projections)):
                        fills += 1
                        db.execute("UPDATE rx SET fills = %s WHERE id = 1", [fills])
                        wrote_at = db.info.parameter_status("daybook.position")
                        query = f"SELECT fills FROM rx {'' if CONTROL else clause} WHERE id = 1"
                        [(seen,)] = db.execute(query.encode())
                        read_at = db.info.parameter_status("daybook.position")
                        if seen != fills:
                            missed.append(
                                f"wrote {fills} at {wrote_at}, then read {seen} at {read_at}"
                            )
            if missed:
                wrong.append(
                    f"{way}: {len(missed)} of {ROUNDS} reads missed the session's own write; it {missed[0]}"
                )
    return wrong


run(check)
