"""Work in parts under an added primary key still takes a key twice, with all history retained and no TRUNCATE.

Steps: `INSERT INTO billed SELECT ... FROM dose ON CONFLICT DO NOTHING` stops at a bad row, past key 5. Then one of:
  moved: row 5 is deleted, and row 2900 gets the id 5 (two records are merged).
  rekeyed: the primary key is dropped, row 5 is deleted and inserted again, and the same key is added.
The call is sent again.
Expected: key 5 is billed once (P172; bulk-work.md: "or moves rows to them. Only 900 is taken", "A key that comes back is left out").
Got: twice. CONTROL=1 leaves out ON CONFLICT, so the work goes by the key.
"""

import os

import psycopg
from rig import Cluster, run

CASES = {
    "moved": ["DELETE FROM dose WHERE id = 5", "UPDATE dose SET id = 5 WHERE id = 2900"],
    "rekeyed": [
        "ALTER TABLE dose DROP CONSTRAINT dose_pkey",
        "DELETE FROM dose WHERE id = 5",
        "INSERT INTO dose VALUES (5, 1)",
        "ALTER TABLE dose ADD PRIMARY KEY (id)",
    ],
}


def check():
    wrong = []
    sql = "INSERT INTO billed SELECT id, 1 / days FROM dose"
    sql += "" if os.environ.get("CONTROL") else " ON CONFLICT DO NOTHING"
    with Cluster() as c:
        a = c.connect()
        for name, changes in CASES.items():
            a.execute("""CREATE TABLE dose (id INT, days INT); CREATE TABLE billed (id INT, n INT);
                INSERT INTO dose SELECT g, (g <> 2000)::int FROM generate_series(1, 3000) g""")
            a.execute("ALTER TABLE dose ADD PRIMARY KEY (id)")
            call = f"CALL daybook.in_parts('{name}', $${sql}$$)"
            try:
                a.execute(call)
            except psycopg.Error as error:
                assert error.sqlstate == "40003", error
            for change in [*changes, "UPDATE dose SET days = 1 WHERE id = 2000", call]:
                a.execute(change)
            [(count,)] = a.execute("SELECT count(*) FROM billed WHERE id = 5")
            if count != 1:
                wrong.append(f"{name}: key 5 is billed {count} times")
            a.execute("DROP TABLE dose, billed")
    return wrong


run(check)
