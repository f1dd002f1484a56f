"""A sequence's last value lacks the transaction's own draws, if it also made or moved the sequence.

Promise: P9, P207, and docs/schema.md: "the greatest value that has been reserved".
Steps: one transaction runs CREATE TABLE, setval, RESTART or TRUNCATE ... RESTART IDENTITY, inserts
  three rows, asks for the sequence's last value, and commits.
Expected: at least the greatest id that it drew, as in PostgreSQL.
Got: the state from before the inserts, such as (100, true) after the id 103, or "never called".
CONTROL=1 commits the first statement by itself.
"""

import os

from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"


def check() -> list[str]:
    wrong = []
    with Cluster() as c, c.connect() as db:
        for first in (
            "CREATE TABLE rx (id SERIAL PRIMARY KEY, qty INT)",
            "SELECT setval('rx_id_seq', 100)",
            "ALTER SEQUENCE rx_id_seq RESTART 500",
            "TRUNCATE rx RESTART IDENTITY",
        ):
            for statement in (first, "BEGIN") if CONTROL else ("BEGIN", first):
                db.execute(statement)
            (drawn,) = max(db.execute("INSERT INTO rx (qty) VALUES (1), (2), (3) RETURNING id"))
            [(last, is_called)] = db.execute("SELECT last_value, is_called FROM rx_id_seq")
            [(by_function,)] = db.execute("SELECT pg_sequence_last_value('rx_id_seq'::regclass)")
            db.execute("COMMIT")
            if not is_called or min(last, by_function or 0) < drawn:
                wrong.append(
                    f"{first}: drew {drawn}, but got {(last, is_called)} and {by_function}"
                )
    return wrong


run(check)
