"""PostgreSQL refuses the dump of a foreign key on a domain over an enum (docs/pg-dump.md; the changelog: "PostgreSQL restores dumps with domains over enums").

Steps: make a table whose column has a domain over an enum, and refers to another's key. Dump, and restore.
Expected: a restore, or a refusal of the definition.
Got: `foreign key constraint ... cannot be implemented`. CONTROL=1 uses the enum itself.
"""

import os

from dumping import unrestored
from rig import run

TYPE = "st" if os.environ.get("CONTROL") == "1" else "state"
SQL = f"""CREATE TYPE st AS ENUM ('open', 'done'); CREATE DOMAIN state AS st;
CREATE TABLE p (state st PRIMARY KEY); CREATE TABLE t (id int PRIMARY KEY, state {TYPE} REFERENCES p)"""
run(lambda: unrestored({"reference": SQL}))
