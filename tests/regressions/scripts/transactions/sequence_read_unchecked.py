"""What a transaction reads with `pg_sequence_last_value` is not checked at its commit, so serial values are given twice.

Steps: no fault. A loader sets ids aside in one transaction: it reads the sequence's last value, and calls `setval` with that
plus one. Between the two, another client inserts five rows. After the commit, that client inserts three more.
Expected: 40001 for the loader, as for any other result that changed, and no id twice.
Got: the loader commits. The sequence goes back, and the table has three ids twice.
CONTROL=1 reads `max(id)` instead, which gets 40001.
"""

import contextlib
import os

import psycopg
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"
LAST = (
    "SELECT max(id) FROM fill"
    if CONTROL
    else "SELECT pg_sequence_last_value('fill_id_seq'::regclass)"
)


def check() -> list[str]:
    with Cluster(projections=2) as c, c.connect("proj1") as loader, c.connect("proj2") as other:
        other.execute("CREATE TABLE fill (id serial, quantity int)")
        other.execute("INSERT INTO fill (quantity) VALUES (1)")
        loader.execute("BEGIN")
        last = loader.execute(LAST).fetchall()[0][0]
        for _ in range(5):
            other.execute("INSERT INTO fill (quantity) VALUES (2)")
        with contextlib.suppress(psycopg.errors.SerializationFailure):
            loader.execute(f"SELECT setval('fill_id_seq', {last + 1})")
            loader.execute("COMMIT")
        for _ in range(3):
            other.execute("INSERT INTO fill (quantity) VALUES (3)")
        twice = [
            row[0] for row in other.execute("SELECT id FROM fill GROUP BY id HAVING count(*) > 1")
        ]
        return [
            f"a transaction that had read last value {last} still committed, and ids {twice} were given twice"
        ] * bool(twice)


run(check)
