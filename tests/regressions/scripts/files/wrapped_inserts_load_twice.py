"""A dump of data whose INSERTs have VALUES at the start of a line is loaded, and then a copy that
lacks the first row. Expected: refused, as it was (P23). CONTROL=1 has a space before VALUES.
"""

import os

from rig import Cluster, daybook, run

GAP = " " if os.environ.get("CONTROL") == "1" else "\n"


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        db.execute("CREATE TABLE t (n int, drug text)")
        dump, codes = c.scratch / "d.sql", []
        for rows in (range(100), range(1, 100)):
            inserts = (f"INSERT INTO public.t (n, drug){GAP}VALUES ({n}, 'd{n}');\n" for n in rows)
            dump.write_text(
                "--\n-- PostgreSQL database dump\n"
                + "".join(inserts)
                + "-- PostgreSQL database dump complete\n"
            )
            codes.append(daybook("import", "--url", c.url, dump).returncode)
        [(count,)] = db.execute("SELECT count(*) FROM t")
    return [] if count == 100 else [f"exits {codes}, and {count} rows for 100"]


run(check)
