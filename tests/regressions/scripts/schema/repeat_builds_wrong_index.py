"""Find 1 by another road: a CREATE INDEX whose projection died is repeated under its request id, as the manual says.

The repeat waits ten seconds for the dead projection. Meanwhile its own projection finds a damaged file. CONTROL=1 damages nothing.
See ledger3_repair_builds_wrong_index.py.
"""

import os
import threading
import time

import psycopg
from rig import Cluster, run, wait_for


def check() -> list[str]:
    with Cluster(projections=2) as c:
        admin, reader = c.connect(), c.officer("synced")
        admin.execute(
            "CREATE TABLE rx (id INT PRIMARY KEY, patient INT); CREATE ROLE clerk; GRANT SELECT ON rx TO clerk"
        )
        admin.execute("INSERT INTO rx SELECT g, g FROM generate_series(1, 2000) g")
        admin.execute("TRUNCATE rx")
        admin.execute("INSERT INTO rx SELECT g, g FROM generate_series(5001, 105000) g")
        loaded = int(admin.info.parameter_status("daybook.position"))
        wait_for("a flush", lambda: c.status()["proj1"]["durable_position"] >= loaded)
        SQL = "SET daybook.request_id = 'm1'", "CREATE INDEX ON rx (patient)"

        def first():
            try:
                x = c.connect("proj2")
                [x.execute(q) for q in SQL]
            except psycopg.Error as e:
                print("first try:", e.sqlstate)

        threading.Thread(target=first).start()
        while not reader.execute("SELECT 1 FROM pg_index WHERE NOT indisvalid").fetchall():
            pass
        c.kill("proj2")

        outcome = []

        def migrate() -> None:
            try:
                [admin.execute(q) for q in SQL]
                outcome.append("committed")
            except psycopg.Error as error:
                outcome.append(f"{error.sqlstate} {error}")

        migration = threading.Thread(target=migrate)
        migration.start()
        wait_for(
            "the commit",
            lambda: reader.execute("SELECT 1 FROM pg_index WHERE NOT indisvalid").fetchall(),
        )
        began = time.monotonic()
        time.sleep(8.5)
        c.pause("log1")
        if not os.environ.get("CONTROL"):
            for file in (c.dir / "proj1").glob("*.run"):
                os.truncate(file, 100)
            try:
                reader.execute(f"SELECT sum(patient) FROM rx AS OF POSITION {loaded}")
            except psycopg.Error as error:
                print("the read that met the damage:", error.sqlstate)
        time.sleep(max(0, began + 10.8 - time.monotonic()))
        c.resume("log1")
        migration.join()
        print("the migration:", outcome[0])
        c.start("proj2")
        c.settle()

        wrong = []
        for name in c.projections:
            db = c.connect(name)
            found, scanned = (
                db.execute(f"SELECT id FROM rx WHERE {it} = 100000").fetchall()
                for it in ("patient", "patient + 0")
            )
            if found != scanned:
                wrong.append(
                    f"{name}: WHERE patient = 100000 gives {found}, but the table has {scanned}"
                )
        if (count := db.execute("DELETE FROM rx WHERE patient = 100000").rowcount) != 1:
            wrong.append(f"DELETE ... WHERE patient = 100000 took {count} rows, not 1")
        return wrong


run(check)
