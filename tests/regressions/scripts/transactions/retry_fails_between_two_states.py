"""A retry is handed an old error from a savepoint, and so fails for good with an error that no state gives.

Steps: the request is "make sure that the patient exists, then add a prescription", which succeeds on every state. Its
first try finds the patient there, and loses its connection. The patient is deleted. Then comes an unrelated schema change,
a GRANT, or a move of the horizon. The request is sent again.
Expected: one prescription, under that id, or under the next one after YD004.
Got: 23505 for a patient who is not there, then 23503, at every try.
CONTROL=1 leaves the unrelated change out.
"""

import os
from contextlib import closing, suppress

import psycopg
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"
CHANGES = [
    "CREATE TABLE unrelated (k INT)",
    "GRANT SELECT ON rx TO other",
    "CALL daybook.advance_horizon({})",
]


def attempt(c: Cluster, request: str, n: int, finish: bool = True) -> str | None:
    with closing(c.connect()) as db:
        try:
            db.execute(f"BEGIN; SET LOCAL daybook.request_id = '{request}'")
            with suppress(psycopg.errors.UniqueViolation), db.transaction():
                db.execute(f"INSERT INTO patient VALUES ({n})")
            if finish:
                db.execute(f"SELECT count(*) FROM patient WHERE id = {n}")
                db.execute(f"INSERT INTO rx VALUES ({n})")
                db.execute("COMMIT")
        except psycopg.Error as error:
            return error.sqlstate or "lost"
    return None


def check() -> list[str]:
    with Cluster() as c:
        db, wrong = c.connect(), []
        db.execute(
            "CREATE TABLE patient (id INT PRIMARY KEY); CREATE TABLE rx (patient INT REFERENCES patient)"
        )
        db.execute("CREATE ROLE other")
        for n, change in enumerate(CHANGES):
            request, errors = f"r{n}", []
            db.execute(f"INSERT INTO patient VALUES ({n})")
            assert not attempt(c, request, n, finish=False)
            db.execute(f"DELETE FROM patient WHERE id = {n}")
            if not CONTROL:
                db.execute(change.format(db.info.parameter_status("daybook.position")))
            while len(errors) < 4 and (error := attempt(c, request, n)):
                errors.append(error)
                request = f"r{n}#try-2" if error == "YD004" else request
            [(got,)] = db.execute(f"SELECT count(*) FROM rx WHERE patient = {n}")
            if got != 1 or len(errors) == 4 or set(errors) - {"40001", "YD004"}:
                wrong.append(f"after {change}: expected 1 prescription, got {got} and {errors}")
        return wrong


run(check)
