"""A view over diff() is refused for good once the name of its table, or of a column, has been given to another.

CONTROL=1 renames, but does not use the old names again.
"""

import os

import psycopg
from rig import Cluster, run

CHANGES = {
    "table": (
        "ALTER TABLE {0} RENAME TO {0}_old",
        "CREATE TABLE {0} (id INT PRIMARY KEY)",
        "UPDATE {0}_old SET qty = 60",
    ),
    "column": (
        "ALTER TABLE {0} RENAME qty TO old_qty",
        "ALTER TABLE {0} ADD qty TEXT",
        "UPDATE {0} SET old_qty = 60",
    ),
}


def check() -> list[str]:
    wrong = []
    with Cluster() as c:
        admin = c.connect()

        def position(sql: str) -> int:
            admin.execute(sql)
            return int(admin.info.parameter_status("daybook.position"))

        for what, (rename, reuse, update) in CHANGES.items():
            t = f"rx_{what}"
            admin.execute(
                f"CREATE TABLE {t} (id INT PRIMARY KEY, qty INT); CREATE TABLE {t}_audit (a BIGINT, b BIGINT)"
            )
            admin.execute(
                f"CREATE VIEW {t}_changes AS SELECT d.* FROM {t}_audit, LATERAL diff('{t}', a, b) d"
            )
            admin.execute(f"INSERT INTO {t} VALUES (1, 30)")
            a = position(rename.format(t))
            if not os.environ.get("CONTROL"):
                a = position(reuse.format(t))
            b = position(update.format(t))
            admin.execute(f"INSERT INTO {t}_audit VALUES ({a}, {b})")
            try:
                got = admin.execute(f"SELECT * FROM {t}_changes").fetchall()
            except psycopg.Error as error:
                got = f"{error.sqlstate}: {error.diag.message_primary}"
            if got != [(1, 60, "update")]:
                wrong.append(f"after the {what}'s rename, expected one update to 60, got {got}")
    return wrong


run(check)
