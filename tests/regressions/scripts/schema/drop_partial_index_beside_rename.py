"""DROP INDEX or ALTER INDEX of a partial or expression index gets 40001 beside the renaming of a column in it.

Steps: A: BEGIN; DROP INDEX. B renames the column in its WHERE or expression. A: COMMIT.
Expected: COMMIT, as on the build before, on 0.5.0, and for a plain index. CONTROL=1 renames another column.
"""

import os

import psycopg
from rig import Cluster, run


def check():
    wrong = []
    with Cluster() as c:
        a, b = c.connect(), c.connect()
        for index in ("(id) WHERE name <> ''", "(lower(name))", "(name)"):
            for change in ("DROP INDEX i", "ALTER INDEX i RENAME TO j"):
                a.execute(
                    f"CREATE TABLE t (id INT PRIMARY KEY, name TEXT, other INT); CREATE INDEX i ON t {index}"
                )
                a.execute(f"BEGIN; {change}")
                b.execute(
                    f"ALTER TABLE t RENAME {'other' if os.environ.get('CONTROL') else 'name'} TO x"
                )
                try:
                    a.execute("COMMIT")
                except psycopg.Error as error:
                    wrong.append(f"{change} of {index}: {error.sqlstate}")
                a.execute("DROP TABLE t")
    return wrong


run(check)
