"""With psqlODBC's UseDeclareFetch=1, a write in autocommit still succeeds and is not saved, once a fetch has failed.

Steps: a fetch fails while the role's grants are being made anew. The server closes that cursor, but the driver keeps its block.
The program notes the failure with an INSERT. Another session updates a row of the result just after it, which a proxy makes certain.
Expected: the INSERT is saved, or fails. Got: neither, since the driver ignores its own COMMIT's 40001.
CONTROL=1 leaves the grants alone, so no fetch fails. OUTAGE=1 fails the fetch by a pause of the log instead.
"""

import os
import select
import socket
import threading
import time
from contextlib import closing, suppress

import pyodbc
from rig import Cluster, run

CONTROL, OUTAGE = (os.environ.get(name) == "1" for name in ("CONTROL", "OUTAGE"))


def check() -> list[str]:
    with Cluster() as c, c.connect() as admin, socket.create_server(("127.0.0.1", 0)) as door:
        admin.execute(
            "CREATE TABLE rx (id int PRIMARY KEY, fills int); CREATE TABLE notes (id int)"
        )
        admin.execute("INSERT INTO rx SELECT n, 0 FROM generate_series(1, 250) n")
        admin.execute("CREATE ROLE app LOGIN PASSWORD 'pw'; GRANT ALL ON rx, notes TO app")
        armed = threading.Event()

        def relay() -> None:
            client, server = (
                door.accept()[0],
                socket.create_connection(("127.0.0.1", c.ports["proj1"])),
            )
            with client, server, suppress(OSError):
                while data := (source := select.select([client, server], [], [])[0][0]).recv(65536):
                    if source is server and armed.is_set():
                        armed.clear()
                        admin.execute("UPDATE rx SET fills = 1 WHERE id = 1")
                    (server if source is client else client).sendall(data)

        threading.Thread(target=relay, daemon=True).start()
        login = (
            f"Driver={{PostgreSQL Unicode}};Server=127.0.0.1;Port={door.getsockname()[1]};Database=daybook;"
            "Uid=app;Pwd=pw;SSLmode=require;CommLog=0;UseDeclareFetch=1"
        )
        with closing(pyodbc.connect(login, autocommit=True)) as db:
            if OUTAGE:
                db.execute("SET daybook.wait_limit = '2s'")
            rows = db.execute("SELECT id, fills FROM rx")
            rows.fetchone()
            if OUTAGE and not CONTROL:
                c.pause("log1")
                time.sleep(12)
            elif not CONTROL:
                admin.execute("REVOKE ALL ON rx FROM app")
            try:
                rows.fetchall()
            except pyodbc.Error as error:
                print("fetch:", str(error)[:90])
            c.resume("log1")
            c.settle()
            admin.execute("GRANT ALL ON rx TO app")
            armed.set()
            try:
                count = db.execute("INSERT INTO notes VALUES (1)").rowcount
            except pyodbc.Error as error:
                print("insert:", str(error)[:90])
                return []
        [(saved,)] = admin.execute("SELECT count(*) FROM notes")
        return (
            []
            if saved
            else [
                f"an INSERT in autocommit succeeded with a count of {count}, and its row does not exist"
            ]
        )


run(check)
