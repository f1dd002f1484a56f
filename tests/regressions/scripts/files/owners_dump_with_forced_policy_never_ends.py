"""files.md: a dump needs only the privileges for what it does, and a stopped one goes on when run again.

A table's owner, who is no superuser, imports its dump. The table has FORCE ROW LEVEL SECURITY.
The statements are in pg_dump's order, so row security is enabled after the rows.
Expected: exit 0.
Got: everything is loaded, and then 42501, on every run. The load's closing mark is an empty COPY
into that table, under the dump's `SET row_security = off`.
CONTROL=1 leaves FORCE out.
"""

import os
import re

from loading import copy, dump, load
from rig import Cluster, run

FORCE = (
    ""
    if os.environ.get("CONTROL") == "1"
    else "ALTER TABLE ONLY public.rx FORCE ROW LEVEL SECURITY;\n"
)
DUMP = dump(
    f"SET row_security = off;\nCREATE TABLE public.rx (\n    shop integer\n);\n{FORCE}"
    + copy("rx (shop)", ["1"])
    + "CREATE POLICY own ON public.rx USING ((shop = 1));\n"
    + "ALTER TABLE public.rx ENABLE ROW LEVEL SECURITY;\n"
)


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        db.execute("CREATE ROLE app LOGIN PASSWORD 'pw'; GRANT CREATE ON SCHEMA public TO app")
        runs = [load(c, DUMP, url=re.sub("//[^@]*@", "//app:pw@", c.url)) for _ in range(2)]
        [state] = db.execute(
            "SELECT (SELECT count(*) FROM rx), relrowsecurity FROM pg_class WHERE relname = 'rx'"
        )
        return [
            f"rows and row security are {state}, yet {it.stderr!r:.100}"
            for it in runs
            if it.returncode
        ]


run(check)
