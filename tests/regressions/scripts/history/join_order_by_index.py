"""A join over history() of a table with an added key has another order, and under LIMIT other rows, once an index exists.

Steps: fills get their primary key by ALTER TABLE. Join their history to the two recalled drugs, with a LIMIT. Create an
index on the drug, and ask again. No row changes in between.
Expected (P21, sql.md "The order of rows"): the same rows both times, as nested loops over the tables as written.
Got: with the index, the first version of each drug, then the second of each, and so on. 0.3.0 passes.

CONTROL=1 declares the key in CREATE TABLE.
"""

import os

from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"
JOIN = "SELECT h.id, d.id FROM history('fill') h JOIN drug d ON d.id = h.drug WHERE d.recalled"
QUERIES = [f"{JOIN} LIMIT 4", f"{JOIN} ORDER BY h._position LIMIT 4"]


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        db.execute(
            f"CREATE TABLE fill (id INT {'PRIMARY KEY' if CONTROL else ''}, drug INT)".encode()
        )
        if not CONTROL:
            db.execute("ALTER TABLE fill ADD PRIMARY KEY (id)")
        db.execute("CREATE TABLE drug (id INT PRIMARY KEY, recalled BOOL)")
        db.execute("INSERT INTO drug SELECT n, n < 2 FROM generate_series(0, 9) n")
        db.execute("INSERT INTO fill SELECT n, n / 10 FROM generate_series(0, 19999) n")
        before = [db.execute(query.encode()).fetchall() for query in QUERIES]
        db.execute("CREATE INDEX ON fill (drug)")
        after = [db.execute(query.encode()).fetchall() for query in QUERIES]
    return [
        f"{q}: {old} without the index, {new} with it"
        for q, old, new in zip(QUERIES, before, after)
        if old != new
    ]


run(check)
