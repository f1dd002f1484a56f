"""Questions to history('daybook.holds') silently lose a released hold once the horizon has passed it.

Expected: the rule for any table. A count gets YD002, and the call in its hint is answered. A listing has a notice.
The move names a view that needs a start. CONTROL=1 sets no horizon.
"""

import os

from expiry import Refusal, ask
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"
BARE, STARTED = "history('daybook.holds')", "history('daybook.holds', daybook.horizon())"


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        notices = list[str]()
        db.add_notice_handler(lambda it: notices.append(it.message_primary or ""))
        db.execute(f"CREATE VIEW placed AS SELECT count(*) FROM {BARE} WHERE _op = 'insert'")
        db.execute("CALL daybook.place_hold('closed', 1)")
        db.execute("CALL daybook.release_hold('closed')")
        horizon = int(db.info.parameter_status("daybook.position") or 0)
        db.execute("CALL daybook.place_hold('open', %s)", [horizon])
        if CONTROL:
            return ["not two holds"] * (ask(db, "SELECT * FROM placed") != [(2,)])
        db.execute("CALL daybook.advance_horizon(%s)", [horizon])
        wrong = [f"the move said {notices}"] * (
            not any(f'{BARE} in view "placed"' in it for it in notices)
        )
        for question in ("SELECT * FROM placed", f"SELECT count(*) FROM {BARE}"):
            got = ask(db, question)
            if not (isinstance(got, Refusal) and got.hint.startswith(f"Write {STARTED}")):
                wrong.append(f"{question} gave {got}")
        notices.clear()
        for call in (STARTED, BARE):
            got = ask(db, f"SELECT name, _op FROM {call}")
            wrong += [f"{call} gave {got}"] * (got != [("open", "insert")])
        return wrong + [f"the listing's notices are {notices}"] * (len(notices) != 1)


run(check)
