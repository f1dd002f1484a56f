"""Inside BEGIN, the feed says that an acknowledged position has not committed.

Steps: no fault. A reads in a transaction, as any driver without autocommit does. B commits at position p.
A reads `AS OF POSITION p`, which answers, and then `daybook.changes(p)` and `history('rx', p)`.
Expected: no YD001, which is never for a committed position (P26), and which tells a client to wait and ask again.
Got: YD001, "position p is beyond commit point p - 1; retry once it commits". No retry in that transaction can succeed.
CONTROL=1 leaves out the BEGIN.
"""

import os

import psycopg
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"


def check() -> list[str]:
    wrong = []
    with Cluster() as c, c.connect() as a, c.connect() as b:
        a.execute("CREATE TABLE rx (id serial PRIMARY KEY)")
        for source in ["daybook.changes({})", "history('rx', {})"]:
            a.execute("SELECT 1" if CONTROL else "BEGIN")
            a.execute("SELECT * FROM rx")
            [(position,)] = b.execute("INSERT INTO rx DEFAULT VALUES RETURNING _position")
            a.execute(f"SELECT * FROM rx AS OF POSITION {position}")
            try:
                a.execute(f"SELECT * FROM {source.format(position)}")
            except psycopg.Error as error:
                if error.sqlstate == "YD001":
                    wrong.append(
                        f"{source.format(position)}, of a committed position: YD001, {error}"
                    )
            a.execute("ROLLBACK")
    return wrong


run(check)
