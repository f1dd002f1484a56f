"""A dump adds a column to a table and fills it. Then a dump of those rows but the first is imported.
Expected: refused, as it was (P23). CONTROL=1 adds the column by SQL, beforehand.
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
        db.execute("CREATE TABLE t (n int)")
        alter, rows = (
            "ALTER TABLE public.t ADD COLUMN drug text;\n",
            [f"{n}\td {n}" for n in range(20)],
        )
        if CONTROL:
            db.execute(alter)
        assert load(c, dump(("" if CONTROL else alter) + copy("t (n, drug)", rows))) == 0
        code = load(c, dump(copy("t (n, drug)", rows[1:])))
        [(count,)] = db.execute("SELECT count(*) FROM t")
    return [] if count == 20 else [f"exit {code}, and {count} rows for 20"]


run(check)
