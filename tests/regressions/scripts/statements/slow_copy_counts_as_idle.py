"""`idle_in_transaction_session_timeout` ends a connection whose COPY is waiting for data.

Steps: with that timeout at 200 ms, begin, and COPY two rows with half a second between them.
Expected: both are saved, as on PostgreSQL, where a session in a COPY is active.
Got: 25P03, and the connection is closed.

CONTROL=1 leaves out the pause.
"""

import os
import time

import psycopg
from rig import Cluster, run


def check() -> list[str]:
    with Cluster() as c:
        db = c.connect()
        db.execute("CREATE TABLE rx (id INT PRIMARY KEY)")
        db.execute("SET idle_in_transaction_session_timeout = '200ms'")
        try:
            with db.transaction(), db.cursor().copy("COPY rx FROM STDIN") as copy:
                copy.write("1\n")
                time.sleep(0 if os.environ.get("CONTROL") == "1" else 0.5)
                copy.write("2\n")
        except psycopg.Error as error:
            return [f"the COPY got {error.sqlstate}: {str(error).splitlines()[0]}"]
        return []


run(check)
