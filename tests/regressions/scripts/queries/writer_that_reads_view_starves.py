"""A transaction that looks up one row of a view and then writes gets YD003 beside writers of other rows.

Steps: the view keeps rows WHERE ends + 30 >= current_date, of 200,000. No row is bad. Three sessions update random rows from 100 up.
For 20 s three nurses, who may read only the view, each repeat: BEGIN; SELECT ... FROM view WHERE id = 5; INSERT INTO note; COMMIT.
Expected: they commit, as on the build before and on 0.5.0 (thousands). Got: a handful, and YD003. CONTROL=1 grants them the table.
"""

import collections
import os
import random
import threading
import time

import psycopg
from rig import Cluster, run

ROWS = int(os.environ.get("ROWS", "200000"))


def check():
    counts = collections.Counter()
    with Cluster() as c:
        a = c.connect()
        a.execute(f"""CREATE TABLE care (id INT PRIMARY KEY, n INT, ends DATE); CREATE TABLE note (id INT PRIMARY KEY, n INT);
            INSERT INTO care SELECT g, 0, '2999-01-01' FROM generate_series(1, {ROWS}) g;
            CREATE VIEW current_care AS SELECT * FROM care WHERE ends + 30 >= current_date""")
        a.execute("CREATE ROLE nurse LOGIN PASSWORD 'pw'")
        a.execute("GRANT SELECT ON current_care TO nurse; GRANT ALL ON note TO nurse")
        if os.environ.get("CONTROL"):
            a.execute("GRANT SELECT ON care TO nurse")
        end = time.monotonic() + 20

        def update(_):
            db = c.connect()
            while time.monotonic() < end:
                db.execute(f"UPDATE care SET n = n + 1 WHERE id = {random.randint(100, ROWS)}")

        def nurse(number):
            db, id = c.connect(user="nurse", password="pw"), number * 10**6
            while time.monotonic() < end:
                try:
                    with db.transaction():
                        [(n,)] = db.execute("SELECT n FROM current_care WHERE id = 5")
                        db.execute(f"INSERT INTO note VALUES ({(id := id + 1)}, {n})")
                    counts["commits"] += 1
                except psycopg.Error as error:
                    counts[error.sqlstate] += 1

        threads = [threading.Thread(target=f, args=(n,)) for f in (update, nurse) for n in range(3)]
        for step in (threading.Thread.start, threading.Thread.join):
            list(map(step, threads))
    print(dict(counts))
    return [f"the nurses got {dict(counts)}"] if set(counts) != {"commits"} else []


run(check)
