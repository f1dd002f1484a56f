"""A dump of data stops in table a. Table b, which it has not reached, is loaded from a file of the
same rows. The dump is corrected and run again. Expected: no row of b twice (P23).
CONTROL=1 leaves out the run that stops.
"""

import os

from rig import Cluster, daybook, run


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        db.execute("CREATE TABLE a (n int CHECK (n <> 0)); CREATE TABLE b (n int, drug text)")
        file, dump = c.scratch / "b.csv", c.scratch / "d.sql"

        def load_dump(last: int) -> int:
            dump.write_text(
                "--\n-- PostgreSQL database dump\n"
                f"COPY public.a (n) FROM stdin;\n1\n2\n{last}\n\\.\n"
                "COPY public.b (n, drug) FROM stdin;\n"
                + "".join(f"{n}\tdrug {n}\n" for n in range(20))
                + "\\.\n-- PostgreSQL database dump complete\n"
            )
            return daybook("import", "--url", c.url, "--part-rows", 2, dump).returncode

        assert os.environ.get("CONTROL") == "1" or load_dump(0) == 1
        file.write_text("n,drug\n" + "".join(f"{n},drug {n}\n" for n in range(20)))
        daybook("import", "--url", c.url, "--table", "b", file)
        code = load_dump(3)
        [(count,)] = db.execute("SELECT count(*) FROM b")
    return [] if count == 20 else [f"exit {code}, and {count} rows for 20"]


run(check)
