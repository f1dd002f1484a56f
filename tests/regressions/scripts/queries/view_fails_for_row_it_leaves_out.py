"""A view fails for a row that its own conditions or joins leave out, if its role may not read its tables.

Steps: rx has one row with days = 0, in ward b. Each view keeps only ward a, one level above the division:
over another view, over a subquery that groups or has a union, or by HAVING. A nurse may read only the views.
Expected: her answer is the admin's (roles.md: "No expression gives an error for a row that the view's conditions or joins leave out").
Got: 22012 for every query. CONTROL=1 grants her the tables too.
"""

import os

import psycopg
from rig import Cluster, run

LOW = "FROM rx WHERE quantity / days < 10"
VIEWS = [
    "SELECT * FROM low WHERE ward = 'a'",
    "SELECT low.* FROM low JOIN open_ward USING (ward)",
    f"SELECT * FROM (SELECT * {LOW}) x WHERE ward = 'a'",
    f"WITH x AS (SELECT * {LOW}) SELECT * FROM x WHERE ward = 'a'",
    f"SELECT * FROM (SELECT ward, count(*) {LOW} GROUP BY ward) x JOIN open_ward USING (ward)",
    f"SELECT ward, count(*) {LOW} GROUP BY ward HAVING ward = 'a'",
    f"SELECT * FROM (SELECT ward {LOW} UNION ALL SELECT 'c') x WHERE ward = 'a'",
    f"SELECT * FROM (SELECT DISTINCT ward {LOW}) x WHERE ward = 'a'",
    "SELECT * FROM open_ward w WHERE EXISTS (SELECT FROM low WHERE low.ward = w.ward)",
    f"SELECT * {LOW} ORDER BY id LIMIT 1",
]


def check():
    wrong = []
    with Cluster() as c:
        a = c.connect()
        a.execute(f"""CREATE TABLE rx (id INT PRIMARY KEY, ward TEXT, quantity INT, days INT);
            INSERT INTO rx VALUES (1, 'a', 30, 30), (2, 'a', 60, 30), (3, 'b', 1, 0);
            CREATE TABLE open_ward (ward TEXT PRIMARY KEY); INSERT INTO open_ward VALUES ('a');
            CREATE VIEW low AS SELECT * {LOW}""")
        a.execute("CREATE ROLE nurse LOGIN PASSWORD 'pw'")
        if os.environ.get("CONTROL"):
            a.execute("GRANT SELECT ON rx, open_ward TO nurse")
        nurse = c.connect(user="nurse", password="pw")
        for n, view in enumerate(VIEWS):
            a.execute(f"CREATE VIEW v{n} AS {view}; GRANT SELECT ON v{n} TO nurse")
            answers = []
            for session in (a, nurse):
                try:
                    answers.append(session.execute(f"SELECT * FROM v{n}").fetchall())
                except psycopg.Error as error:
                    answers.append(error.sqlstate)
            if answers[0] != answers[1]:
                wrong.append(f"{view}: the nurse gets {answers[1]}, the admin {answers[0]}")
            elif isinstance(answers[0], str):
                print("fails for both:", view)
    return wrong


run(check)
