"""An error of class 54 that quotes a stored value reaches a `strict` role before any log replica has its record.

Promise: P155, P86, P88; docs/read-log.md: "no read is answered while the log has lost its majority", and only errors that
"say nothing of the data" skip the wait.
Steps: kill the log replicas. A strict role asks for `chr(ssn)` of one patient, AS OF a position. The projection
is then killed, loses its folder, and all start again. CONTROL=1 asks for `('x' || ssn)::int`, whose error is of class 22.
Expected: YD003, or a record that `readers()` lists.
Got: 54000 with the number in its message. `readers()` lists neither a read nor a gap.
"""

import os
import shutil

import psycopg
from rig import Cluster, run

SSN = 123456789
SHOWN = "('x' || ssn)::int" if os.environ.get("CONTROL") == "1" else "chr(ssn)"


def check() -> list[str]:
    with Cluster(logs=3, projections=2) as c:
        with c.connect() as admin:
            admin.execute("CREATE TABLE patient (id INT PRIMARY KEY, ssn INT)")
            admin.execute(f"INSERT INTO patient VALUES (1, {SSN})")
            admin.execute("CREATE ROLE clerk LOGIN PASSWORD 'pw'; GRANT SELECT ON patient TO clerk")
            at = admin.info.parameter_status("daybook.position")
        clerk = c.connect("proj2", user="clerk", password="pw")
        clerk.execute("SET daybook.wait_limit = '1s'")
        clerk.execute("SELECT 1")
        c.kill(*c.logs)
        try:
            told = str(
                clerk.execute(
                    f"SELECT {SHOWN} FROM patient AS OF POSITION {at} WHERE id = 1"
                ).fetchall()
            )
        except psycopg.Error as error:
            told = f"{error.sqlstate}: {error}"
        print("the clerk was told", told)
        c.kill("proj2")
        shutil.rmtree(c.dir / "proj2")
        c.start(*c.logs, "proj2")
        c.settle()
        listed = (
            c.connect()
            .execute("SELECT role, certainty FROM daybook.readers('patient', '1')")
            .fetchall()
        )
        if str(SSN) in told and not listed:
            return [f"the clerk was told {told!r}, and readers() lists {listed}"]
        return []


run(check)
