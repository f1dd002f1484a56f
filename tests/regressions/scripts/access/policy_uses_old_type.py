"""Today's policies govern every position (P181), also one from before a change of a column's type.

Steps: change a column's type, and then write a policy on it. No row is ever updated. Read the table
as a role under that policy: in the present, and AS OF a position before the change.
Expected: the same ids both times, or 42501 as for a column that the table lacked.
Got: AS OF shows the row that the policy hides. A policy that does not fit the old type gives 42883.
CONTROL=1 creates the column with its last type.
"""

import os

import psycopg
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"
# The first type, the last, the visible row's value, the hidden row's, and the policy.
CASES = [
    ("date", "timestamp", "2027-01-02", "2027-01-01", "v >= '2027-01-01 12:00'"),
    ("int", "text", "7", "10", "v >= '5'"),
    ("int", "numeric", "30", "45", "v / 30 <= 1"),
    ("int", "text", "7", "10", "v = current_setting('app.shop')"),
]


def check() -> list[str]:
    wrong = []
    with Cluster() as c, c.connect() as db:
        db.execute("CREATE ROLE ana LOGIN PASSWORD 'pw'")
        ana = c.connect(user="ana", password="pw")
        ana.execute("SET app.shop = '7'")
        for n, (first, last, visible, hidden, policy) in enumerate(CASES):
            db.execute(f"""CREATE TABLE t{n} (id int PRIMARY KEY, v {last if CONTROL else first});
                INSERT INTO t{n} VALUES (1, '{visible}'), (2, '{hidden}')""")
            before = db.info.parameter_status("daybook.position")
            db.execute(f"ALTER TABLE t{n} ALTER v TYPE {last}")
            db.execute(f"""ALTER TABLE t{n} ENABLE ROW LEVEL SECURITY;
                CREATE POLICY p ON t{n} USING ({policy});
                GRANT SELECT ON t{n} TO ana""")
            for source in (f"t{n}", f"history('t{n}')"):
                try:
                    assert ana.execute(f"SELECT id FROM {source}").fetchall() == [(1,)]
                    got = ana.execute(f"SELECT id FROM {source} AS OF POSITION {before}").fetchall()
                except psycopg.errors.InsufficientPrivilege:
                    continue
                except psycopg.errors.UndefinedFunction as error:
                    got = f"42883 {error.diag.message_primary}"
                if got != [(1,)]:
                    wrong.append(
                        f"{first} to {last}, {policy}, {source} AS OF: expected [(1,)], got {got}"
                    )
    return wrong


run(check)
