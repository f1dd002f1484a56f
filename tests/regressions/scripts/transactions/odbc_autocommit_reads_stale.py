"""With psqlODBC's UseDeclareFetch=1, queries in autocommit miss acknowledged writes for as long as an earlier result is open.

Steps, in autocommit: read the first row of a table; another session changes a dose, which is acknowledged; look the dose up.
Expected: the new dose, as on PostgreSQL with its defaults, or 0A000 and then the new dose by each way on that its hint names.
Got: the old dose. The driver had sent BEGIN for its cursor, and leaves that open.
CONTROL=1 closes the first result before the change.
"""

import os
from contextlib import closing, suppress

import pyodbc
from psycopg.conninfo import conninfo_to_dict
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"
QUERIES = [
    ("SELECT dose FROM rx WHERE id = 1",),
    ("SELECT dose FROM rx WHERE id = ?", 1),
    ("VALUES ((SELECT dose FROM rx))",),
    ("SELECT dose FROM rx AT LEAST POSITION 1",),
]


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
            f"Driver={{PostgreSQL Unicode}};Server=127.0.0.1;Port={given['port']};Database=daybook;"
            f"Uid={given['user']};Pwd={{{given['password']}}};SSLmode=require;CommLog=0;UseDeclareFetch=1"
        )
        for dose, query in enumerate(QUERIES):
            with closing(pyodbc.connect(login, autocommit=True)) as db:
                patients = db.execute("SELECT id FROM patients")
                patients.fetchone()
                if CONTROL:
                    patients.close()
                other.execute("UPDATE rx SET dose = %s WHERE id = 1", [dose])
                try:
                    [(seen,)] = db.execute(*query).fetchall()
                except pyodbc.Error as error:
                    assert error.args[0] == "0A000" and not CONTROL, error
                    if query[0].startswith("VALUES"):
                        # The driver takes it for a write, and drops its result, which must then fail.
                        with suppress(pyodbc.OperationalError):
                            wrong.append(f"the result gave {len(patients.fetchall())} more rows")
                        with closing(pyodbc.connect(login, autocommit=True)) as again:
                            [(seen,)] = again.execute(*query).fetchall()
                    else:
                        patients.close()
                        [(seen,)] = db.execute(*query).fetchall()
                if seen != dose:
                    wrong.append(f"a dose of {dose} was acknowledged, and {query} gave {seen}")

        past = (
            f"SELECT dose FROM rx AS OF POSITION {other.info.parameter_status('daybook.position')}"
        )
        for options, autocommit, first, query in [
            (login.replace("Fetch=1", "Fetch=0"), True, None, "SELECT dose FROM rx"),
            (login, False, "SET LOCAL application_name = 'report'", "SELECT dose FROM rx"),
            (login, True, None, past),
        ]:
            with closing(pyodbc.connect(options, autocommit=autocommit)) as db:
                if first:
                    db.execute(first)
                report = [
                    db.execute(query).fetchval() for _ in db.execute("SELECT id FROM patients")
                ]
                if report != [len(QUERIES) - 1] * 250:
                    wrong.append(f"a report by {query} after {first} has {len(report)} rows")
        return wrong


run(check)
