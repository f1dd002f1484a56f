"""On a busy row, a query shows a value beside a position at which the row had another.

Steps: no fault. Eight clients each send this 150 times, in one piece:
`SELECT on_hand, current_setting('daybook.position') FROM stock WHERE id = 1; UPDATE stock SET on_hand = on_hand - 1 WHERE id = 1`.
Each pair of value and position is then compared with `AS OF POSITION`.
Expected: they agree, since a query is told the position that it reads.
Got: most of them differ.
CONTROL=1 has one client.
"""

import os
import threading

from rig import MODES, Cluster, run

CLIENTS = 1 if os.environ.get("CONTROL") == "1" else 8
SQL = """SELECT on_hand, current_setting('daybook.position') FROM stock WHERE id = 1;
UPDATE stock SET on_hand = on_hand - 1 WHERE id = 1"""


def check(mode: str) -> list[str]:
    shown = []
    with Cluster(logs=3, projections=2) as c, c.officer(mode) as db:
        db.execute(
            "CREATE TABLE stock (id int PRIMARY KEY, on_hand int); INSERT INTO stock VALUES (1, 100000)"
        )

        def dispense(projection: str) -> None:
            with c.connect(projection, user="officer", password="pw") as own:
                for _ in range(150):
                    shown.extend(own.execute(SQL).fetchall())

        clients = [
            threading.Thread(target=dispense, args=[c.projections[n % 2]]) for n in range(CLIENTS)
        ]
        for client in clients:
            client.start()
        for client in clients:
            client.join()
        if len(shown) != 150 * CLIENTS:
            raise RuntimeError("a client failed")
        false = []
        for value, position in shown:
            then = db.execute(
                f"SELECT on_hand FROM stock AS OF POSITION {position} WHERE id = 1"
            ).fetchall()[0][0]
            if then != value:
                false.append(f"{value} at position {position}, where AS OF gives {then}")
        return (
            [
                f"{mode}: {len(false)} of {len(shown)} answers name a position that they are not true at: {false[0]}"
            ]
            if false
            else []
        )


run(lambda: [line for mode in MODES for line in check(mode)])
