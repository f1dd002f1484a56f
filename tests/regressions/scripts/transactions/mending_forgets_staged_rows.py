"""A mended write deletes a row that it must keep, if its transaction filled a work table and emptied it again.

P171: a mended write stores and reports what it would have alone at its position. P9: strictly serializable.

A fills `open_shops` with shop 1, deletes the prescriptions of every other shop, and empties `open_shops`, all in one
message. Before A commits, B inserts a prescription of shop 1, and is acknowledged.
Expected: B's row stays, as it does in either order. Got: A's entry deletes it.

Then the same with an UPDATE from a work table of prices. Expected: B's row gets the price 7, or keeps its 5 if it
came after A. Got: NULL.

Then statement by statement, with no pause: A is told UPDATE 3, and B adds a fourth row before A's COMMIT.
Expected: 40001. Got: A commits after B, and leaves B's row out.

Last, A copies shop 1's rows by a join with the work table, and B deletes one of them before A's COMMIT.
Expected: 40001. Got: A commits after B, with a copy of the deleted row.

CONTROL=1 empties the work table after the commit instead.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import psycopg
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"
EMPTY = "SELECT 1" if CONTROL else "DELETE FROM open_shops"


def position(connection: psycopg.Connection[Any]) -> int:
    return int(connection.info.parameter_status("daybook.position") or 0)


def check() -> list[str]:
    wrong = []
    with Cluster() as c, c.connect() as a, c.connect() as b, ThreadPoolExecutor() as pool:
        a.execute("""CREATE TABLE rx (id INT PRIMARY KEY, shop INT, price INT);
                     CREATE TABLE open_shops (shop INT PRIMARY KEY, price INT)""")

        def reset() -> None:
            a.execute("""DELETE FROM rx; DELETE FROM open_shops;
                         INSERT INTO rx SELECT i, i % 3, 5 FROM generate_series(1, 9) i""")

        def new_row() -> list[Any]:
            return b.execute("SELECT price FROM rx WHERE id = 100").fetchall()

        for statement, before_a, after_a in [
            (
                "DELETE FROM rx WHERE NOT EXISTS (SELECT FROM open_shops o WHERE o.shop = rx.shop)",
                5,
                5,
            ),
            ("UPDATE rx SET price = (SELECT price FROM open_shops o WHERE o.shop = rx.shop)", 7, 5),
        ]:
            reset()
            # The sleep stands for the time that a large statement takes.
            work = f"INSERT INTO open_shops VALUES (1, 7); {statement}; {EMPTY}; SELECT pg_sleep(1)"
            sent = pool.submit(a.execute, work)
            time.sleep(0.5)
            b.execute("INSERT INTO rx VALUES (100, 1, 5)")
            inserted = position(b)
            sent.result()
            expected = [(before_a if inserted < position(a) else after_a,)]
            if (got := new_row()) != expected:
                wrong.append(f"{statement[:6]}: expected the new row to be {expected}, got {got}")

        reset()
        a.execute("BEGIN")
        a.execute("INSERT INTO open_shops VALUES (1, 7)")
        told = a.execute(
            "UPDATE rx SET price = 7 WHERE shop IN (SELECT shop FROM open_shops)"
        ).rowcount
        a.execute(EMPTY)
        b.execute("INSERT INTO rx VALUES (100, 1, 5)")
        try:
            a.execute("COMMIT")
            wrong.append(
                f"told UPDATE {told}, it committed after a fourth row, which is {new_row()}"
            )
        except psycopg.errors.SerializationFailure:
            pass

        reset()
        a.execute("CREATE TABLE billed (id INT PRIMARY KEY)")
        a.execute("BEGIN")
        a.execute("INSERT INTO open_shops VALUES (1, 7)")
        a.execute("INSERT INTO billed SELECT id FROM rx JOIN open_shops USING (shop)")
        a.execute(EMPTY)
        b.execute("DELETE FROM rx WHERE id = 1")
        try:
            a.execute("COMMIT")
            wrong.append("it committed a copy of a row that had been deleted before")
        except psycopg.errors.SerializationFailure:
            pass
    return wrong


run(check)
