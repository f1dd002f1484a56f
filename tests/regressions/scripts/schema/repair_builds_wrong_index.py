"""An index is filled from the rows of before a TRUNCATE, and marked valid, if its projection is repairing itself as the build begins.

Steps: a table was once truncated and reloaded. proj2 is down, so a migration (REVOKE, then CREATE INDEX, in one transaction) waits
ten seconds after its commit before it builds. Meanwhile proj1 finds a damaged file and empties its store. The log is paused for
two seconds, which stands for a replay that takes that long. All settings are the defaults. CONTROL=1 damages nothing.
Expected (P21, P24, P2): COMMIT fails, or lookups by the index find every row.
Got: COMMIT succeeds, and on every projection, for good, SELECT, UPDATE and DELETE by that column miss the rows.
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
        admin.execute("INSERT INTO rx SELECT g, g FROM generate_series(5001, 25000) g")
        loaded = int(admin.info.parameter_status("daybook.position"))
        wait_for("a flush", lambda: c.status()["proj1"]["durable_position"] >= loaded)
        c.kill("proj2")

        outcome = []

        def migrate() -> None:
            try:
                admin.execute(
                    "BEGIN; REVOKE SELECT ON rx FROM clerk; CREATE INDEX ON rx (patient); COMMIT"
                )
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
                db.execute(f"SELECT id FROM rx WHERE {it} = 7000").fetchall()
                for it in ("patient", "patient + 0")
            )
            if found != scanned:
                wrong.append(
                    f"{name}: WHERE patient = 7000 gives {found}, but the table has {scanned}"
                )
        if (count := db.execute("DELETE FROM rx WHERE patient = 7000").rowcount) != 1:
            wrong.append(f"DELETE ... WHERE patient = 7000 took {count} rows, not 1")
        return wrong


run(check)
