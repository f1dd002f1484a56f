"""`information_schema.columns` has only the columns on which the role holds a privilege, as in PostgreSQL.

CONTROL=1 grants every column.
"""

import os

from rig import Cluster, run
from tries import differs

CONTROL = os.environ.get("CONTROL") == "1"
LISTED = "SELECT table_name || '.' || column_name FROM information_schema.columns WHERE table_schema = 'public' ORDER BY 1"


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        db.execute("""CREATE ROLE clerk LOGIN PASSWORD 'pw'; CREATE TABLE rx (id int, dose int, secret text);
            CREATE VIEW v AS SELECT id FROM rx; CREATE TABLE own (n int); ALTER TABLE own OWNER TO clerk;
            GRANT SELECT (id), UPDATE (dose) ON rx TO clerk; GRANT SELECT ON v TO clerk""")
        if CONTROL:
            db.execute("GRANT INSERT ON rx TO clerk")
        got = [name for (name,) in c.connect(user="clerk", password="pw").execute(LISTED)]
    return differs("columns", got, ["own.n", "rx.dose", "rx.id", *["rx.secret"] * CONTROL, "v.id"])


run(check)
