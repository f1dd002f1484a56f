"""A psqlODBC result still ends early after a refused statement, in the way that the manual advises (P212; W190).

Steps, with UseDeclareFetch=1, autocommit off and a first `SET LOCAL`: go through 250 patients. For the first,
read and update a dose that someone else has just changed, and carry on if that fails.
Expected: 250 patients, or an error from the fetch.
Got: the update gets `40001`, the loop ends after 100 patients, and `commit()` succeeds.
CONTROL=1 leaves the other writer out.
"""

import os
from contextlib import closing

import pyodbc
from psycopg.conninfo import conninfo_to_dict
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"


def check() -> list[str]:
    with Cluster() as c, c.connect() as admin:
        admin.execute("""CREATE TABLE patients (id INT PRIMARY KEY); CREATE TABLE rx (id INT PRIMARY KEY, dose INT);
            INSERT INTO patients SELECT generate_series(1, 250); INSERT INTO rx VALUES (1, 50)""")
        given, seen = conninfo_to_dict(c.conninfo()), 0
        login = (
            f"Driver={{PostgreSQL Unicode}};Server=127.0.0.1;Port={given['port']};Database=daybook;"
            f"Uid={given['user']};Pwd={{{given['password']}}};SSLmode=require;CommLog=0;UseDeclareFetch=1"
        )
        with closing(pyodbc.connect(login)) as db:
            db.execute("SET LOCAL application_name = 'report'")
            try:
                for (patient,) in db.execute("SELECT id FROM patients"):
                    seen += 1
                    if patient == 1:
                        db.execute("SELECT dose FROM rx").fetchall()
                        if not CONTROL:
                            admin.execute("UPDATE rx SET dose = 55")
                        try:
                            db.execute("UPDATE rx SET dose = 60")
                        except pyodbc.Error as error:
                            print("the update:", error.args[0])
                db.commit()
            except pyodbc.Error:
                assert not CONTROL
                return []
        return [f"the result ended after {seen} of 250 rows, with no error"] * (seen != 250)


run(check)
