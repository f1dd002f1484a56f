"""A lookup by key reads a whole view whose condition is a plain comparison, or that has no condition that can fail.

Steps: 100,000 rows. A nurse, who may read only the views, looks up one key in each.
Expected: about the admin's time (roles.md: "Comparisons ... cannot fail", and only a *condition* that can fail costs the lookup).
Got: 10 to 100 times as long. CONTROL=1 grants her the tables.
"""

import os
import time

from rig import Cluster, run

VIEWS = [
    "SELECT * FROM care WHERE ends >= now()",
    "SELECT * FROM care WHERE began <= now()",
    "SELECT * FROM care WHERE weight > 0.1",
    "SELECT care.id, notes FROM care LEFT JOIN (SELECT id, string_agg(t, ',') notes FROM note GROUP BY id) n USING (id)",
    "SELECT care.id, total FROM care LEFT JOIN (SELECT id, sum(price * 2) total FROM note GROUP BY id) n USING (id)",
]


def best(session, query):
    times = []
    for _ in range(5):
        began = time.monotonic()
        session.execute(query)
        times.append((time.monotonic() - began) * 1000)
    return min(times)


def check():
    wrong = []
    with Cluster() as c:
        a = c.connect()
        a.execute("""CREATE TABLE care (id INT PRIMARY KEY, ends DATE, began TIMESTAMP, weight REAL);
            INSERT INTO care SELECT g, '2999-01-01', '2020-01-01', 1 FROM generate_series(1, 100000) g;
            CREATE TABLE note (id INT PRIMARY KEY, t TEXT, price NUMERIC); INSERT INTO note SELECT id, 'a', 1 FROM care""")
        a.execute("CREATE ROLE nurse LOGIN PASSWORD 'pw'")
        if os.environ.get("CONTROL"):
            a.execute("GRANT SELECT ON care, note TO nurse")
        nurse = c.connect(user="nurse", password="pw")
        for n, view in enumerate(VIEWS):
            a.execute(f"CREATE VIEW v{n} AS {view}; GRANT SELECT ON v{n} TO nurse")
            hers, his = (best(it, f"SELECT * FROM v{n} WHERE id = 7") for it in (nurse, a))
            if hers > 10 + 5 * his:
                wrong.append(f"{view}: {hers:.0f} ms, and {his:.1f} ms for the admin")
    return wrong


run(check)
