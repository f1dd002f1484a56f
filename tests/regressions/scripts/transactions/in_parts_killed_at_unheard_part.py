"""Two callers run one daybook.in_parts. Three times, their projections' links are held once a part has committed, and
before they hear of it. Rows on both sides of that point are written, and a caller's projection or the leader is killed.
Expected: every row is changed exactly once, and keeps the other writes. CONTROL=1 kills nothing.
"""

import os
import threading
import time
from collections.abc import Callable

import psycopg
from links import Linked
from rig import run, wait_for

ROWS = 12_000
CALL = "CALL daybook.in_parts('raise', 'UPDATE rx SET n = n + 1')"
PATIENT = "-c daybook.wait_limit=120s"


def call(c: Linked, turn: int, told: list[object]) -> None:
    """Calls again on the other projection, until it has an answer."""
    while True:
        try:
            with c.connect(f"proj{turn % 2 + 1}", options=PATIENT) as db:
                return told.append(db.execute(CALL).fetchall())
        except psycopg.Error as error:
            if not (error.sqlstate or "08").startswith(("08", "40003", "57P", "YD003")):
                return told.append(error)
        turn += 1
        time.sleep(0.05)


def check() -> list[str]:
    with Linked(logs=3, projections=3) as c:
        db = c.connect("proj3", options=PATIENT)
        db.execute("CREATE ROLE watcher SUPERUSER LOGIN PASSWORD 'pw'")
        db.execute("ALTER ROLE watcher SET daybook.read_log = 'off'")
        db = c.connect("proj3", user="watcher", password="pw", options=PATIENT)
        db.execute("CREATE TABLE rx (id int PRIMARY KEY, n int, fills int, note text)")
        db.execute(f"INSERT INTO rx SELECT generate_series(1, {ROWS}), 0, 0, repeat('x', 1000)")

        def has_passed(row: int) -> Callable[..., bool]:
            query = "SELECT 1 FROM rx WHERE id = %s AND n > 0"
            return lambda *_: bool(db.execute(query, [row + 1]).fetchall())

        def hold_at(test: Callable[[bytes], bool] | None) -> None:
            for log in c.logs:
                for projection in "proj1", "proj2":
                    c.links[log, projection].holds_at = test

        told: list[object] = []
        done = fills = 0
        hold_at(has_passed(done))
        for turn in range(2):
            threading.Thread(target=call, args=(c, turn, told), daemon=True).start()
        for victim in "proj1", "the leader", "proj2":
            wait_for(f"a part after row {done}", has_passed(done), 120)
            [(done,)] = db.execute("SELECT max(id) FROM rx WHERE n > 0")
            print(f"{victim} goes at row {done}")
            assert done < ROWS, "the work was not held"
            fill = f"UPDATE rx SET fills = fills + 1 WHERE id IN (1, {done}, {done + 1}, {ROWS})"
            fills += db.execute(fill).rowcount
            if os.environ.get("CONTROL") != "1":
                node = victim if victim in c.ports else c.leader()
                c.kill(node)
                c.start(node)
            hold_at(has_passed(done))
        hold_at(None)
        wait_for("both callers' answers", lambda: len(told) == 2, 120)
        found = db.execute("SELECT n, count(*), sum(fills) FROM rx GROUP BY n").fetchall()
        if found != [(1, ROWS, fills)] or told != [[(ROWS,)]] * 2:
            return [f"after {fills} fills the rows are {found}, and the callers were told {told}"]
        return []


run(check)
