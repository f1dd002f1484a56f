"""Rows are loaded, an unused first column is dropped, and a dump of them follows. Expected: refused (P23).
instant: a file with a `timestamptz`. renamed: a column is renamed too. excerpt: 300 rows of a dump of 2,000.
CONTROL=1 keeps the column. CASE picks some.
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
    wrong = []
    with Cluster() as c, c.connect() as db:
        for t in os.environ.get("CASE", "instant renamed excerpt").split():
            kind, value = (
                ("timestamptz", "2024-01-02 09:00:00+00") if t == "instant" else ("text", "d")
            )
            db.execute(f"CREATE TABLE {t} (old text, n int, v {kind})")
            rows, name = [f"{n}\t{value}" for n in range(2000)], "v"
            if t == "excerpt":
                assert load(c, dump(copy(f"{t} (n, v)", rows))) == 0
                rows = rows[500:800]
            else:
                assert load(c, "\n".join(["n,v", *rows, ""]).replace("\t", ","), "--table", t) == 0
            if not CONTROL:
                db.execute(f"ALTER TABLE {t} DROP COLUMN old")
            if t == "renamed":
                db.execute("ALTER TABLE renamed RENAME v TO w")
                name = "w"
            code = load(c, dump(copy(f"{t} (n, {name})", rows)))
            [(twice,)] = db.execute(f"SELECT count(*) - count(DISTINCT n) FROM {t}")
            if twice:
                wrong.append(f"{t}: exit {code}, and {twice} rows are there twice")
    return wrong


run(check)
