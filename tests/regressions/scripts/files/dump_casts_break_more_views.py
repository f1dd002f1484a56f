"""The dump's new casts make PostgreSQL refuse views that it took from 0.5.0 (docs/pg-dump.md: "PostgreSQL restores the result").

Steps: make a view with GROUP BY 1 of a domain over an enum, which also casts that column to text. Make a recursive view
that collects a path of a domain over VARCHAR(n) in an array. Dump, and restore.
Expected: a restore, as from 0.5.0.
Got: 42803, since the key has become CAST(state AS st), and 42804, since the array has become varchar(5)[].
CONTROL=1 gives the columns an enum and TEXT in place of the domains.
"""

import os

from dumping import unrestored
from rig import run

STATE, CODE = ("st", "text") if os.environ.get("CONTROL") == "1" else ("state", "code")
TABLE = f"""CREATE TYPE st AS ENUM ('open', 'done'); CREATE DOMAIN state AS st; CREATE DOMAIN code AS varchar(5);
CREATE TABLE t (id int PRIMARY KEY, parent int, state {STATE}, code {CODE}); CREATE VIEW v AS """
VIEWS = {
    "grouped": "SELECT state, count(*) FROM t GROUP BY 1 ORDER BY state::text",
    "tree": """WITH RECURSIVE r (id, path) AS (SELECT id, ARRAY[code] FROM t WHERE parent IS NULL
        UNION ALL SELECT t.id, path || t.code FROM r JOIN t ON t.parent = r.id) SELECT * FROM r""",
}
run(lambda: unrestored({case: TABLE + view for case, view in VIEWS.items()}))
