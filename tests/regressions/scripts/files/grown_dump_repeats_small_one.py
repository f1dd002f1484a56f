"""A dump of 80 rows is loaded, and then a later dump of the table, with those among 150,000.
Expected: refused, as it was (P23). CONTROL=1 has 20,000 rows in the later one.
"""

import os

from rig import Cluster, daybook, run

CONTROL = os.environ.get("CONTROL") == "1"


def dump(body: str) -> str:
    return f"--\n-- PostgreSQL database dump\n{body}-- PostgreSQL database dump complete\n"


def copy(target: str, rows: list[str]) -> str:
    return f"COPY public.{target} FROM stdin;\n" + "".join(f"{it}\n" for it in rows) + "\\.\n"


def load(c: Cluster, text: str, *flags: object) -> int:
    file = c.scratch / "rows"
    file.write_text(text)
    done = daybook("import", "--url", c.url, *flags, file)
    print(done.stderr.strip())
    return done.returncode


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        db.execute("CREATE TABLE t (n int, drug text)")
        for rows in (range(1000, 1080), range(20_000 if CONTROL else 150_000)):
            code = load(c, dump(copy("t (n, drug)", [f"{n}\td {n}" for n in rows])))
        [(twice,)] = db.execute("SELECT count(*) - count(DISTINCT n) FROM t")
    return [f"exit {code}, and {twice} rows are there twice"] if twice else []


run(check)
