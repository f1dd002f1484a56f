"""Renaming a table makes daybook.readers() forget who saw its records.

Steps: ana reads one record of `rx`. The table is replaced by a copy of the same name, and readers() still lists her.
Then it is renamed to `prescriptions`. A second table goes through the two steps in the other order.
Expected: ana is listed. docs/read-log.md: "Reads under an earlier name of the table count, and so do those of another
table that then had its name."
Got: nobody, in both orders, with no error and no `possible` row. The console's "Who saw it" asks the same function.

With CONTROL=1 one table is only replaced, and the other only renamed.
"""

import os

import psycopg
from rig import Cluster, run, wait_for

CONTROL = os.environ.get("CONTROL") == "1"
COLUMNS = "(id text PRIMARY KEY, drug text)"


def replace(admin: psycopg.Connection, name: str) -> str:
    admin.execute(f"""
        CREATE TABLE staging {COLUMNS};
        INSERT INTO staging SELECT * FROM {name};
        DROP TABLE {name};
        ALTER TABLE staging RENAME TO {name}""")
    return name


def rename(admin: psycopg.Connection, name: str) -> str:
    new = {"rx": "prescriptions", "fill": "dispensings"}[name]
    admin.execute(f"ALTER TABLE {name} RENAME TO {new}")
    return new


def is_listed(admin: psycopg.Connection, name: str) -> bool:
    return bool(
        admin.execute(
            "SELECT 1 FROM daybook.readers(%s, '88-4410') WHERE role = 'ana'", [name]
        ).fetchall()
    )


def check() -> list[str]:
    with Cluster() as c:
        admin, wrong = c.connect(), []
        admin.execute("CREATE ROLE ana LOGIN PASSWORD 'pw'")
        ana = c.connect(user="ana", password="pw")
        for name, steps in [("rx", [replace, rename]), ("fill", [rename, replace])]:
            admin.execute(f"CREATE TABLE {name} {COLUMNS}; GRANT SELECT ON {name} TO ana")
            admin.execute(f"INSERT INTO {name} VALUES ('88-4410', 'warfarin')")
            assert ana.execute(f"SELECT * FROM {name} WHERE id = '88-4410'").fetchall()
            wait_for("her record", lambda name=name: is_listed(admin, name))
            for count, step in enumerate(steps[:1] if CONTROL else steps, 1):
                name = step(admin, name)
                if not is_listed(admin, name):
                    done = " and ".join(step.__name__ for step in steps[:count])
                    wrong.append(
                        f"after {done}, readers('{name}', '88-4410') leaves out ana, who read that record"
                    )
        return wrong


run(check)
