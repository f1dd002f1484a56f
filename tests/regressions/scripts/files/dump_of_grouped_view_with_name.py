"""PostgreSQL now refuses the dump of a view that groups by a primary key and has a column of type `name`.

Steps: CREATE VIEW v AS SELECT p.id, p.name, current_user AS who, count(*) ... GROUP BY p.id. Dump, and restore.
Expected: a restore, as with the build before (docs/pg-dump.md).
Got: `cannot change collation of view column "who" from "C" to "default"`. Without --exit-on-error the view stays a stub of NULLs.
CONTROL=1 groups by every column.
"""

import os

from dumping import unrestored
from rig import run

TABLES = """CREATE TABLE p (id int PRIMARY KEY, name text); CREATE TABLE f (id int PRIMARY KEY, p int); CREATE VIEW v AS """
KEYS = "p.id, p.name" if os.environ.get("CONTROL") == "1" else "p.id"
COLUMNS = {"of_user": "current_user AS who", "of_schema": "current_schema AS s"}
VIEW = "SELECT p.id, p.name, {}, count(*) FROM p JOIN f ON f.p = p.id GROUP BY " + KEYS
run(lambda: unrestored({case: TABLES + VIEW.format(column) for case, column in COLUMNS.items()}))
