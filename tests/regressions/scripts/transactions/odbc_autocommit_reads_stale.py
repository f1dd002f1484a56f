"""With psqlODBC's UseDeclareFetch=1, queries in autocommit miss acknowledged writes for as long as an earlier result is open.

Steps, in autocommit: read the first row of a table; another session changes a dose, which is acknowledged; look the dose up.
Expected: the new dose, as on PostgreSQL with its defaults, or an error.
Got: the old dose. The driver had sent BEGIN for its cursor, and leaves that open.
CONTROL=1 closes the first result before the change.
"""

import os
from contextlib import closing

import pyodbc
from psycopg.conninfo import conninfo_to_dict
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"


def check() -> list[str]:
    with Cluster() as c:
        other, given, wrong = c.connect(), conninfo_to_dict(c.conninfo()), []
        other.execute(
            "CREATE TABLE patients (id INT PRIMARY KEY); CREATE TABLE rx (id INT PRIMARY KEY, dose INT)"
        )
        other.execute(
            "INSERT INTO patients SELECT generate_series(1, 250); INSERT INTO rx VALUES (1, 50)"
        )
        login = (
            f"Driver={{PostgreSQL Unicode}};Server=127.0.0.1;Port={given['port']};Database=db;"
            f"Uid={given['user']};Pwd={{{given['password']}}};SSLmode=require;CommLog=0;UseDeclareFetch=1"
        )
        with closing(pyodbc.connect(login, autocommit=True)) as db:
            patients = db.execute("SELECT id FROM patients")
            patients.fetchone()
            if CONTROL:
                patients.close()
            for dose in 5, 6:
                other.execute("UPDATE rx SET dose = %s WHERE id = 1", [dose])
                [(seen,)] = db.execute("SELECT dose FROM rx WHERE id = 1").fetchall()
                if seen != dose:
                    wrong.append(
                        f"a dose of {dose} was acknowledged, and a later query in autocommit gave {seen}"
                    )
        return wrong


run(check)
