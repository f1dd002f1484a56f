"""readers() forgets a query of two positions once the earlier one's schema has expired.

Steps: a table is replaced by a copy. Ann reads the original through a view, beside another table at a later position.
The horizon then passes the replacement.
Expected: she is still listed, as she would be for the earlier position alone. Got: no reader.
CONTROL=1 leaves the horizon alone.
"""

import os

from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"
STEPS = [
    """CREATE ROLE ann LOGIN PASSWORD 'pw'; CREATE TABLE rx (id INT PRIMARY KEY); INSERT INTO rx VALUES (1);
    CREATE VIEW open_rx AS TABLE rx; CREATE TABLE fill (id INT PRIMARY KEY); GRANT SELECT ON open_rx, fill TO ann""",
    """CREATE TABLE copy (id INT PRIMARY KEY); INSERT INTO copy SELECT * FROM rx;
    ALTER TABLE rx RENAME TO old; ALTER TABLE copy RENAME TO rx""",
]


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        found, clauses = [], []
        for script in STEPS:
            db.execute(script.encode())
            [(position,)] = db.execute("SHOW daybook.position")
            clauses.append(f"AS OF POSITION {position}")
        early, late = clauses
        with c.connect(user="ann", password="pw") as ann:
            query = f"SELECT id FROM open_rx {early} LEFT JOIN fill {late} USING (id)"
            assert ann.execute(query.encode()).fetchall() == [(1,)]
        if not CONTROL:
            db.execute(f"CALL daybook.advance_horizon({position})".encode())
        if ("ann",) not in db.execute("SELECT role FROM daybook.readers('rx', '1')").fetchall():
            found.append("Ann saw the record, and is not listed")
        return found


run(check)
