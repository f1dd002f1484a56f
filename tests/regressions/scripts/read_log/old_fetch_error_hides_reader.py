"""The error of a FETCH that 0.5.0 recorded quoted a record, and `readers()` still lists nobody (P88).

Needs DAYBOOK_FIFTH. Steps: those of `fetch_error_hides_reader`, on 0.5.0. Upgrade, and ask `readers()`.
Expected: the session, as possible. Got: nobody. CONTROL=1 sends the query itself.
"""

import os

import psycopg
import rig
from rig import Cluster, run, wait_for

NEW = rig.DAYBOOK
QUERY = "SELECT rx.id, s.mg FROM strength s LEFT JOIN rx ON rx.drug = s.drug AND rx.dose::int >= s.mg WHERE rx.patient = 8"


def check() -> list[str]:
    rig.DAYBOOK = os.environ["DAYBOOK_FIFTH"]
    with Cluster() as c:
        db, said = c.connect(), ""
        db.execute("""CREATE TABLE rx (id int PRIMARY KEY, patient int, drug int, dose text);
            CREATE TABLE strength (drug int PRIMARY KEY, mg int);
            INSERT INTO strength SELECT n, 5 FROM generate_series(1, 20001) n;
            INSERT INTO rx SELECT n, 8, n, '5' FROM generate_series(1, 20000) n;
            INSERT INTO rx VALUES (20001, 7, 20001, 'secret')""")
        with c.connect() as reader:
            session = reader.info.backend_pid
            try:
                steps = ["BEGIN", f"DECLARE c CURSOR FOR {QUERY}", "FETCH ALL c"]
                for sql in [QUERY] if os.environ.get("CONTROL") == "1" else steps:
                    reader.execute(sql)
            except psycopg.DataError as error:
                said = str(error)
        assert "secret" in said
        c.stop(*c.ports)
        rig.DAYBOOK = NEW
        c.start(*c.ports)
        c.settle()
        wait_for("version 7", lambda: c.status()["proj1"]["cluster_version"] >= 7)
        got = c.connect().execute("SELECT session FROM daybook.readers('rx', '20001')").fetchall()
        return [] if (session,) in got else [f"it was told `{said}`, and is not in readers()"]


run(check)
