"""A projection that is stopped while a committed `advance_horizon` or `REVOKE` waits for a peer closes the socket unanswered.

Promise: P7, "its client gets success or 40003, also if the server ends the connection"; P74.
Steps: proj3 is paused. A client of proj2 sends the statement, which commits and waits ten seconds for proj3. A second
later proj2 gets SIGTERM. CONTROL=1 lets proj3 go on a second after that.
Expected: success or 40003, as in the control.
Got: the end of the connection, with no error from the server. The statement has committed.
"""

import os
import threading

import psycopg
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"


def check() -> list[str]:
    wrong = []
    with Cluster(logs=3, projections=3) as c:
        admin = c.connect()
        admin.execute("CREATE TABLE rx (id INT); CREATE ROLE clerk; GRANT SELECT ON rx TO clerk")
        for statement in ("CALL daybook.advance_horizon(3)", "REVOKE SELECT ON rx FROM clerk"):
            db, paused = c.connect("proj2"), ["proj3"]
            db.execute("SET daybook.wait_limit = '30s'")
            db.execute("SELECT 1")
            db.execute("BEGIN")
            db.execute(statement)
            c.pause(*paused)
            (stop := threading.Timer(1, c.stop, ["proj2"])).start()
            if CONTROL:
                threading.Timer(2, c.resume, paused).start()
            try:
                db.execute("COMMIT")
            except psycopg.Error as error:
                print(statement, error.sqlstate, error)
                if error.sqlstate is None:
                    wrong.append(f"{statement}: expected success or 40003, got {error}")
            stop.join()
            c.resume(*paused)
            c.start("proj2")
            c.settle()
    return wrong


run(check)
