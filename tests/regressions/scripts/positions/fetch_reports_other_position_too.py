"""After FETCH, `daybook.position` is that of whatever ran in between, so the rows come with a false position.

Steps: open a cursor, run another statement that reads or writes at another position, and fetch. Take
`daybook.position`, and ask the cursor's query again AS OF it.

Expected (P95): "After every commit and every read", it is "the position that the answer is true at".
Got: the other statement's position, at which the row has another value. SHOW gives the same, however much later,
so this is not the report that comes one statement late inside BEGIN.

CONTROL=1 leaves the statement in between out.
"""

import os

from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"
QUERY = "SELECT fills FROM rx {} WHERE id = 1"


def check() -> list[str]:
    wrong = []
    with Cluster() as c, c.connect() as admin:
        admin.execute("CREATE TABLE rx (id INT PRIMARY KEY, fills INT)")
        admin.execute("INSERT INTO rx VALUES (1, 0)")
        past = QUERY.format(f"AS OF POSITION {admin.info.parameter_status('daybook.position')}")
        present, write = QUERY.format(""), "UPDATE rx SET fills = fills + 1"
        admin.execute(write)
        cases = {
            "a held cursor, then a write": (f"DECLARE c CURSOR WITH HOLD FOR {present}", write),
            "a held cursor, then a look back": (f"DECLARE c CURSOR WITH HOLD FOR {present}", past),
            "a cursor on the past, then the present": (
                f"BEGIN; DECLARE c CURSOR FOR {past}",
                present,
            ),
        }
        for case, (declare, between) in cases.items():
            with c.connect() as db:
                db.execute(declare.encode())
                if not CONTROL:
                    db.execute(between.encode())
                rows = db.execute("FETCH ALL c").fetchall()
                [(position,)] = db.execute("SHOW daybook.position")
            then = admin.execute(QUERY.format(f"AS OF POSITION {position}").encode()).fetchall()
            if rows != then:
                wrong.append(
                    f"{case}: fetched {rows} with position {position}, where the answer is {then}"
                )
    return wrong


run(check)
