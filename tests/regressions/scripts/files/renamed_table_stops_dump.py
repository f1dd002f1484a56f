"""pg_dump fails once a table takes a name that a lookup in one of its policies was written with.

Promise: P170 and docs/row-security.md: a policy follows renames. No page names this limit on dumps.
Steps: a policy on `rx_new` looks up `rx`, and names `rx_new.id` there. Rename `rx` to `rx_old` and `rx_new` to `rx`,
  as when a table is replaced by its copy. Run pg_dump.
Expected: a dump that restores, or a refusal of the rename.
Got: the renames succeed, and pg_dump exits with 1: "dumping a policy of rx, which no text of today would mean".
CONTROL=1 renames `rx_new` to another name.
"""

import os

from dumping import unrestored
from rig import run

NAME = "orders" if os.environ.get("CONTROL") == "1" else "rx"
SQL = f"""
CREATE TABLE rx (id int PRIMARY KEY); CREATE TABLE rx_new (id int PRIMARY KEY);
CREATE POLICY as_before ON rx_new USING (EXISTS (SELECT 1 FROM rx WHERE rx.id = rx_new.id));
ALTER TABLE rx RENAME TO rx_old; ALTER TABLE rx_new RENAME TO {NAME}
"""

run(lambda: unrestored({"renamed": SQL}))
