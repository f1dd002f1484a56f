"""During the upgrade, one client's refused local reason makes every other client's write on that pooled connection fail.

Needs DAYBOOK_SIXTH. Steps: a cluster of 0.6.0, whose projection is upgraded and whose log is not yet. PgBouncer has one connection.
Client a sends `SET LOCAL daybook.reason` with no BEGIN, and gets 25P01. It leaves. Five new clients each send a plain INSERT.
Expected: they are saved, as on 0.6.0, on the build before, and from version 8.
Got: 55000, "this write has no daybook.reason: a local one was refused before it", until somebody sends BEGIN there.
CONTROL=1 leaves a's statement out.
"""

import os

import pooler
import psycopg
import rig
from rig import Cluster, run

NEW = rig.DAYBOOK


def check() -> list[str]:
    rig.DAYBOOK, wrong = os.environ["DAYBOOK_SIXTH"], []
    with Cluster() as c:
        c.connect().execute(
            "CREATE TABLE rx (n int); CREATE ROLE app LOGIN PASSWORD 'pw'; GRANT ALL ON rx TO app"
        )
        rig.DAYBOOK = NEW
        c.stop("proj1")
        c.start("proj1")
        c.settle()
        with pooler.pgbouncer(c, 1) as port:
            url = f"host=127.0.0.1 port={port} user=app password=pw dbname=daybook"
            with psycopg.connect(url, autocommit=True, prepare_threshold=None) as a:
                try:
                    if os.environ.get("CONTROL") != "1":
                        a.execute("SET LOCAL daybook.reason = 'why'")
                except psycopg.Error as error:
                    assert error.sqlstate == "25P01"
            for n in range(5):
                with psycopg.connect(url, autocommit=True, prepare_threshold=None) as b:
                    try:
                        b.execute("INSERT INTO rx VALUES (1)")
                    except psycopg.Error as error:
                        wrong.append(
                            f"client {n} got {error.sqlstate} {error.diag.message_primary}"
                        )
    return wrong


run(check)
