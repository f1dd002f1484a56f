"""One bad row in a view's `IN (SELECT ...)` fails every lookup, for a superuser too.

Steps: the view keeps patients WHERE ward = 'a' OR id IN (SELECT patient FROM rx WHERE quantity / days < 10).
Patient 2's prescription has days = 0. The admin, and a role that may read both tables, look up patient 1.
Expected: the row, as before and on 0.5.0. roles.md, sql.md and the changelog except only roles that may not read the tables.
Got: 22012. CONTROL=1 writes the same view with EXISTS.
"""

import os

import psycopg
from rig import Cluster, run


def check():
    wrong = []
    test = "id IN (SELECT patient FROM rx WHERE quantity / days < 10)"
    if os.environ.get("CONTROL"):
        test = "EXISTS (SELECT FROM rx WHERE rx.patient = patient.id AND quantity / days < 10)"
    with Cluster() as c:
        a = c.connect()
        a.execute(f"""CREATE TABLE patient (id INT PRIMARY KEY, ward TEXT); INSERT INTO patient VALUES (1, 'a'), (2, 'b');
            CREATE TABLE rx (id INT PRIMARY KEY, patient INT, quantity INT, days INT);
            INSERT INTO rx VALUES (1, 1, 30, 30), (2, 2, 1, 0);
            CREATE VIEW low AS SELECT * FROM patient WHERE ward = 'a' OR {test}""")
        a.execute("CREATE ROLE clerk LOGIN PASSWORD 'pw'")
        a.execute("GRANT SELECT ON patient, rx, low TO clerk")
        for name, session in (("admin", a), ("clerk", c.connect(user="clerk", password="pw"))):
            try:
                assert session.execute("SELECT id FROM low WHERE id = 1").fetchall() == [(1,)]
            except psycopg.Error as error:
                wrong.append(f"{name}: {error.sqlstate} {error}")
    return wrong


run(check)
