"""With psqlODBC's UseDeclareFetch=1 in autocommit, a local request id vanishes beside an open result, and a retry writes twice.

Steps, twice: read the first row of a table; SET LOCAL daybook.request_id; insert a row.
Expected: 0A000 at the SET, as for any other local setting of Daybook's. With autocommit off and the id set first, one row.
Got: two rows. The SET was inside the driver's own BEGIN, so it got no 25P01, and the driver then committed.
CONTROL=1 closes the result first, which gives 25P01.
"""

import pyodbc  # type: ignore[import-not-found]
from rig import Cluster, run
from tries import CONTROL, differs, odbc, odbc_said, rows_of

SETTINGS = ["request_id = 'r'", "reason = 'why'", "person = 'ann'", "as_of_position = 1"]


def send(c: Cluster, setting: str) -> str:
    with odbc(c, "UseDeclareFetch=1", autocommit=True) as db:
        patients = db.execute("SELECT id FROM patients")
        patients.fetchone()
        if CONTROL:
            patients.close()
        try:
            db.execute(f"SET LOCAL daybook.{setting}")
            db.execute("INSERT INTO reminders VALUES (1)")
        except pyodbc.Error as error:
            return odbc_said(error)
        return "ok"


def check() -> list[str]:
    with Cluster() as c, c.connect() as admin:
        admin.execute("CREATE TABLE patients (id INT PRIMARY KEY); CREATE TABLE reminders (id INT)")
        admin.execute("INSERT INTO patients SELECT generate_series(1, 250)")
        wrong = []
        for setting in SETTINGS:
            got = [send(c, setting), send(c, setting)]
            wrong += differs(setting, got, ["25P01" if CONTROL else "0A000"] * 2)
        for _ in range(2):
            with odbc(c, "UseDeclareFetch=1") as db:
                db.execute(f"SET LOCAL daybook.{SETTINGS[0]}")
                patients = db.execute("SELECT id FROM patients")
                db.execute("INSERT INTO reminders VALUES (?)", patients.fetchone()[0])
                db.commit()
        return wrong + differs("saved", rows_of(c, "SELECT id FROM reminders"), [(1,)])


run(check)
