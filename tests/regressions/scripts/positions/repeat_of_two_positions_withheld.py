"""A repeat of a query of two positions is withheld, though its role has lost nothing since the first try.

Steps: after both positions, Ann loses a table that she will not read. She then sends one request twice. At last she
loses the table that had the name at the earlier position, and sends it again.
Expected: the same rows twice, and then 40003. Got: 40003 for the first repeat.
CONTROL=1 leaves out the first loss.
"""

import os

import psycopg
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"
STEPS = [
    """CREATE ROLE ann LOGIN PASSWORD 'pw'; CREATE TABLE other (n INT); CREATE TABLE note (n INT);
    CREATE TABLE rx (n INT); INSERT INTO rx VALUES (1); GRANT ALL ON rx, other, note TO ann""",
    "ALTER TABLE rx RENAME TO old; CREATE TABLE rx (n INT); INSERT INTO rx VALUES (2); GRANT ALL ON rx TO ann",
]
ROWS = [(1, 2)]
TRIES = [
    ("SELECT" if CONTROL else "REVOKE ALL ON other FROM ann", ROWS),
    ("SELECT", ROWS),
    ("ALTER TABLE old ENABLE ROW LEVEL SECURITY", None),
    ("ALTER TABLE old DISABLE ROW LEVEL SECURITY; REVOKE ALL ON old FROM ann", None),
]


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        found, clauses = [], []
        for script in STEPS:
            db.execute(script.encode())
            [(position,)] = db.execute("SHOW daybook.position")
            clauses.append(f"AS OF POSITION {position}")
        early, late = clauses
        for change, expected in TRIES:
            db.execute(change.encode())
            try:
                with c.connect(user="ann", password="pw") as ann, ann.transaction():
                    ann.execute("SET LOCAL daybook.request_id = 'audit'")
                    rows = ann.execute(
                        f"SELECT * FROM rx {early} x, rx {late} y".encode()
                    ).fetchall()
                    ann.execute("INSERT INTO note VALUES (1)")
            except psycopg.errors.StatementCompletionUnknown:
                rows = None
            if rows != expected:
                found.append(f"after {change}: {rows}, not {expected}")
        return found


run(check)
