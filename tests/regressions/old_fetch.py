"""A FETCH whose error quotes a record under 0.5.0, and what `readers()` says after the upgrade."""

import os

import psycopg
from rig import Cluster, wait_for
from stored import Stored

QUERY = "SELECT rx.id, s.mg FROM strength s LEFT JOIN rx ON rx.drug = s.drug AND rx.dose::int >= s.mg WHERE rx.patient = 8"


def make(c: Cluster) -> tuple[int, str, int]:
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
    listed = "SELECT max(entry) FROM daybook.reads WHERE session = %s AND sqlstate = '22P02'"
    recorded = wait_for("its record", lambda: db.execute(listed, [session]).fetchall()[0][0])
    return session, said, recorded


def check() -> list[str]:
    with Stored("0.5.0", make) as c:
        session, said, _ = c.made
        got = c.connect().execute("SELECT session FROM daybook.readers('rx', '20001')").fetchall()
        return [] if (session,) in got else [f"it was told `{said}`, and is not in readers()"]
