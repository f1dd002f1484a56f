"""PostgreSQL refuses a dump whose definitions use a domain's column as its base type.

Promise: P170. PostgreSQL restores a dump, with only the differences that the manual lists.
Steps: give a column a domain over an enum, and compare it with a label in a check, an index, a view or a policy.
  Or make an array of a column whose domain is over an integer. Run pg_dump, and pg_restore into PostgreSQL 15.
Expected: a restore, or a refusal of the definition.
Got: pg_dump exits with 0, and pg_restore stops at "operator does not exist".
CONTROL=1 gives the columns their base types.
"""

import os

from dumping import unrestored
from rig import run

STATE, COUNT = ("state", "int") if os.environ.get("CONTROL") == "1" else ("known_state", "positive")
TABLE = f"""
CREATE TYPE state AS ENUM ('open', 'held', 'void');
CREATE DOMAIN known_state AS state NOT NULL DEFAULT 'open';
CREATE DOMAIN positive AS int CHECK (VALUE > 0);
CREATE TABLE rx (id int PRIMARY KEY, s {STATE}, n {COUNT}); INSERT INTO rx VALUES (1, 'open', 30);
"""
USES = {
    "in_check": "ALTER TABLE rx ADD CHECK (s <> 'void' OR n IS NULL)",
    "in_index": "CREATE UNIQUE INDEX ON rx (n) WHERE s = 'open'",
    "in_view": "CREATE VIEW live AS SELECT id FROM rx WHERE s = 'open'",
    "in_policy": "CREATE POLICY unheld ON rx AS RESTRICTIVE USING (s <> 'held')",
    "in_array": "CREATE VIEW usual AS SELECT id FROM rx GROUP BY id HAVING array_agg(n) <@ ARRAY[30, 90]",
}

run(lambda: unrestored({case: TABLE + sql for case, sql in USES.items()}))
