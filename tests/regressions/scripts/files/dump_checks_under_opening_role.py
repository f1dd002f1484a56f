"""A dump that changes its role part way loads half, and can never finish (P205).

files.md: "A SET or RESET holds from its own line, as in psql".
Steps: the administrator imports a dump that makes and fills one table after `SET ROLE north`, and
another after `RESET ROLE`.
Expected: both tables have their rows, or nothing is loaded.
Got: 42501 for the second table, after the first is loaded, and again on each further run.
CONTROL=1 leaves out SET ROLE.
"""

import os

from rig import Cluster, daybook, run

ROLE = "" if os.environ.get("CONTROL") == "1" else "SET ROLE north;"
DUMP = f"""--
-- PostgreSQL database dump
--
{ROLE}
CREATE TABLE public.stock (
    id integer
);
RESET ROLE;
CREATE TABLE public.prices (
    id integer
);
{ROLE}
COPY public.stock (id) FROM stdin;
1
\\.
RESET ROLE;
COPY public.prices (id) FROM stdin;
2
\\.
--
-- PostgreSQL database dump complete
--
"""


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        db.execute("CREATE ROLE north; GRANT CREATE ON SCHEMA public TO north")
        file = c.scratch / "dump.sql"
        file.write_text(DUMP)
        for _ in range(2):
            done = daybook("import", "--url", c.url, file)
        made = db.execute("SELECT tablename FROM pg_tables WHERE schemaname = 'public'").fetchall()
        if done.returncode and made:
            return [f"the second run still stops: {' '.join(done.stderr.split())}"]
    return []


run(check)
