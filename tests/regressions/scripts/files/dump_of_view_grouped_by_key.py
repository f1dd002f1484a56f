"""PostgreSQL refuses the dump of a view that groups by a primary key and shows a domain's column (docs/pg-dump.md: "PostgreSQL restores the result").

Steps: make `SELECT p.id, p.email, count(*) FROM p JOIN f ... GROUP BY p.id`, where `email` has a domain over text. Dump, and restore.
Expected: a restore.
Got: `cannot change data type of view column "email" from text to email`. Without --exit-on-error, the view stays as a stub that gives one row of NULLs.
So for ARRAY(SELECT a_varchar_column), and `current_user::text`. CONTROL=1 groups by every column.
"""

import os

from dumping import unrestored
from rig import run

TABLES = """CREATE DOMAIN email AS text; CREATE TABLE p (id int PRIMARY KEY, name text, email email);
CREATE TABLE f (id int PRIMARY KEY, p int, drug varchar(40)); CREATE VIEW v AS """
KEYS = "p.id, p.name, p.email" if os.environ.get("CONTROL") == "1" else "p.id"
COLUMNS = {
    "of_domain": "p.email",
    "of_array": "ARRAY(SELECT drug FROM f WHERE f.p = p.id) AS drugs",
    "of_name": "current_user::text AS who",
}
VIEW = "SELECT p.id, p.name, {}, count(*) FROM p JOIN f ON f.p = p.id GROUP BY " + KEYS
run(lambda: unrestored({case: TABLES + VIEW.format(column) for case, column in COLUMNS.items()}))
