"""A view whose condition "can fail" is read whole for each outer row, not once for each query.

1. care has 50,000 rows, none bad. The view `current_care` keeps those WHERE ends + 30 >= current_date.
2. A nurse, who may read the view but not its table, looks it up by key for 2,000 patients:
   in a scalar subquery, in a LATERAL join, and through a policy that looks up the view.
Expected: milliseconds, or at worst one reading of the view (docs/roles.md). Each has 10 s.
CONTROL=1 grants her the table too.
"""

import os
import time

import psycopg
from rig import Cluster, run


def check():
    wrong = []
    with Cluster() as c:
        a = c.connect()
        a.execute("""CREATE TABLE care (patient INT PRIMARY KEY, nurse TEXT, ends DATE);
            INSERT INTO care SELECT g, 'nurse', '2999-01-01' FROM generate_series(1, 50000) g;
            CREATE VIEW current_care AS SELECT * FROM care WHERE ends + 30 >= current_date;
            CREATE TABLE patient (id INT PRIMARY KEY); INSERT INTO patient SELECT generate_series(1, 2000);
            CREATE TABLE chart (id INT PRIMARY KEY); INSERT INTO chart SELECT generate_series(1, 2000)""")
        a.execute("CREATE ROLE nurse LOGIN PASSWORD 'pw'")
        a.execute("GRANT SELECT ON current_care, patient TO nurse; GRANT ALL ON chart TO nurse")
        if os.environ.get("CONTROL"):
            a.execute("GRANT SELECT ON care TO nurse")
        queries = [
            "SELECT count((SELECT ends FROM current_care c WHERE c.patient = p.id)) FROM patient p",
            "SELECT count(*) FROM patient p, LATERAL (SELECT ends FROM current_care c WHERE c.patient = p.id LIMIT 1) x",
            "SELECT count(*) FROM patient p WHERE id < 0 OR EXISTS (SELECT FROM current_care c WHERE c.patient = p.id)",
        ]
        try:
            a.execute("""ALTER TABLE chart ENABLE ROW LEVEL SECURITY; CREATE POLICY own ON chart
                USING (EXISTS (SELECT FROM current_care c WHERE c.patient = chart.id AND c.nurse = current_user))""")
            queries += [
                "SELECT count(*) FROM chart",
                "INSERT INTO chart SELECT generate_series(3001, 5000)",
            ]
        except psycopg.Error as error:
            print("no policy:", error)
        n = c.connect(user="nurse", password="pw")
        n.execute("SET statement_timeout = '10s'")
        for query in queries:
            began = time.monotonic()
            try:
                n.execute(query)
            except psycopg.Error as error:
                wrong.append(f"{query}: {error.sqlstate} {error}")
            print(f"{time.monotonic() - began:.2f} s  {query}")
    return wrong


run(check)
