"""A role is shown a value, and the read log says that it read a position from before the value was written.

Steps, with no fault: a doctor keeps changing one row's diagnosis through proj2. Through proj1, a clerk runs
UPDATE rx SET opened = true WHERE id = 1 RETURNING diagnosis, 300 times, each under its own daybook.person.
For each, look up the diagnosis AS OF the position of its record.
Expected: the value that the clerk got. docs/read-log.md: `position` is "the position that a read saw. Running the
statement AS OF it shows what the reader got".
Got: for many, the only record names a position before that value existed. So readers() WHERE position >= the write's
position, the question "who has seen this since it was written?", leaves the clerk out.

With CONTROL=1 the clerk reads with a SELECT.
"""

import os
import threading
import time

from rig import Cluster, run, wait_for

CONTROL = os.environ.get("CONTROL") == "1"
READS = 300
QUERY = "SELECT diagnosis FROM rx WHERE id = 1"
UPDATE = "UPDATE rx SET opened = true WHERE id = 1 RETURNING diagnosis"


def check() -> list[str]:
    with Cluster(projections=2) as c:
        admin = c.connect()
        admin.execute("""
            CREATE TABLE rx (id int PRIMARY KEY, diagnosis text, opened boolean);
            INSERT INTO rx VALUES (1, 'none', false);
            CREATE ROLE clerk LOGIN PASSWORD 'pw';
            GRANT SELECT, UPDATE ON rx TO clerk""")
        doctor, clerk, is_done = (
            c.connect("proj2"),
            c.connect(user="clerk", password="pw"),
            threading.Event(),
        )

        def diagnose() -> None:
            for number in range(100_000):
                doctor.execute("UPDATE rx SET diagnosis = %s WHERE id = 1", [f"diagnosis {number}"])
                if is_done.is_set():
                    return

        writer = threading.Thread(target=diagnose, daemon=True)
        writer.start()
        shown = {}
        for number in range(READS):
            clerk.execute(f"SET daybook.person = 'visit {number}'")
            shown[f"visit {number}"] = clerk.execute(QUERY if CONTROL else UPDATE).fetchall()[0][0]
        is_done.set()
        writer.join()

        people = "SELECT count(DISTINCT person) FROM daybook.reads WHERE role = 'clerk'"
        wait_for("the records", lambda: admin.execute(people).fetchall() == [(READS,)])
        time.sleep(1)
        records = "SELECT person, array_agg(position) FROM daybook.readers('rx', '1') WHERE role = 'clerk' GROUP BY 1"
        written = dict(
            admin.execute(
                "SELECT diagnosis, min(_position) FROM history('rx') GROUP BY 1"
            ).fetchall()
        )
        wrong = [
            f"{person} was shown '{shown[person]}', written at {written[shown[person]]}, and is recorded at {positions}"
            for person, positions in admin.execute(records).fetchall()
            if max(positions) < written[shown[person]]
        ]
        print(
            f"{len(wrong)} of {READS} reads are recorded at a position that lacks what they showed"
        )
        return wrong[:5]


run(check)
