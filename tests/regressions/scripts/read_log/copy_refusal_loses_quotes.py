"""readers() lists a refusal for a broken constraint as possible (P88, docs/read-log.md).

Steps: a role sends COPY "Patient" FROM STDIN with a taken unique value, and is told
Key (ssn)=(123) already exists. The administrator asks daybook.readers('Patient', '1').
Expected: the role is listed, as it is for an INSERT, and for a COPY into a table called patient.
Got: it is not. The record's text is COPY Patient FROM STDIN, which names another table.
CONTROL=1 uses names that need no quotes.
"""

import os

import psycopg
from rig import Cluster, run

NAMES = (
    ["patient", "old_patients"] if os.environ.get("CONTROL") == "1" else ["Patient", "old patients"]
)


def check() -> list[str]:
    wrong = []
    with Cluster() as c, c.connect() as db:
        db.execute(
            "CREATE ROLE copier LOGIN PASSWORD 'pw'; CREATE ROLE inserter LOGIN PASSWORD 'pw'"
        )
        copier, inserter = (c.connect(user=it, password="pw") for it in ("copier", "inserter"))
        for name in NAMES:
            db.execute(f"""CREATE TABLE "{name}" (id int PRIMARY KEY, ssn text UNIQUE);
                INSERT INTO "{name}" VALUES (1, '123');
                GRANT SELECT, INSERT ON "{name}" TO copier, inserter""")
            details = []
            try:
                with copier.cursor().copy(f'COPY "{name}" FROM STDIN') as copy:
                    copy.write_row((2, "123"))
            except psycopg.errors.UniqueViolation as error:
                details.append(error.diag.message_detail)
            try:
                inserter.execute(f"""INSERT INTO "{name}" VALUES (2, '123')""")
            except psycopg.errors.UniqueViolation as error:
                details.append(error.diag.message_detail)
            assert details == ["Key (ssn)=(123) already exists."] * 2, details
            got = {
                role for (role,) in db.execute("SELECT role FROM daybook.readers(%s, '1')", [name])
            }
            assert "inserter" in got, got
            if "copier" not in got:
                wrong.append(
                    f"readers of {name!r}: expected copier and inserter, got {sorted(got)}"
                )
    return wrong


run(check)
