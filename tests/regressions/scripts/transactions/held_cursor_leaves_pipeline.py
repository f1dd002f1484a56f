"""Outside `BEGIN`, a pipeline reads a row through a cursor `WITH HOLD`, and writes what it read plus one,
all before one Sync. Another session adds 100 between. That must survive, or the pipeline get `40001`.
`CONTROL=1` reads with a plain `SELECT`.
"""

import os

import psycopg
from rig import Cluster, run


def check() -> list[str]:
    with Cluster() as c:
        db, other = c.connect(), c.connect()
        db.execute(
            "CREATE TABLE stock (id int PRIMARY KEY, n int); INSERT INTO stock VALUES (1, 0)"
        )
        query, expected = "SELECT n FROM stock WHERE id = 1", 101
        try:
            with db.pipeline():
                if not os.environ.get("CONTROL"):
                    db.execute(f"DECLARE c CURSOR WITH HOLD FOR {query}")
                    query = "FETCH c"
                [(n,)] = db.execute(query).fetchall()
                other.execute("UPDATE stock SET n = n + 100")
                db.execute("UPDATE stock SET n = %s WHERE id = 1", [n + 1])
        except psycopg.errors.SerializationFailure:
            expected = 100
        [(n,)] = other.execute("SELECT n FROM stock")
        return [] if n == expected else [f"n is {n}, and not {expected}: an update was lost"]


run(check)
