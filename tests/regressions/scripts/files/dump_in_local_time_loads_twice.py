"""A file is loaded, and then a dump of the same rows from a server in Paris, with a `timestamptz`.
Expected: the dump is refused (P23). CONTROL=1 dumps in UTC.
"""

import os

from rig import Cluster, daybook, run

AT = "2024-01-02 09:00:00+00" if os.environ.get("CONTROL") == "1" else "2024-01-02 10:00:00+01"


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        db.execute("CREATE TABLE t (n int, at timestamptz)")
        file, dump = c.scratch / "t.csv", c.scratch / "d.sql"
        file.write_text("n,at\n" + "".join(f"{n},{AT}\n" for n in range(200)))
        dump.write_text(
            "--\n-- PostgreSQL database dump\nCOPY public.t (n, at) FROM stdin;\n"
            + "".join(f"{n}\t{AT}\n" for n in range(200))
            + "\\.\n-- PostgreSQL database dump complete\n"
        )
        daybook("import", "--url", c.url, "--table", "t", file).check_returncode()
        code = daybook("import", "--url", c.url, dump).returncode
        [(count,)] = db.execute("SELECT count(*) FROM t")
    return [] if count == 200 else [f"exit {code}, and {count} rows for 200"]


run(check)
