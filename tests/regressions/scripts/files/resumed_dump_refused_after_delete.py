"""A dump stops in table a, and an unrelated file stops in b. Its rows are deleted, as the refusal says to,
and a client adds a row to b. Expected: the dump goes on, as it did. CONTROL=1 adds no row.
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
        db.execute("CREATE TABLE a (n int CHECK (n <> 0)); CREATE TABLE b (n int CHECK (n <> 0))")
        rest, parts = copy("b (n)", ["7", "8", "9"]), ("--part-rows", 2)
        assert load(c, dump(copy("a (n)", ["1", "2", "0"]) + rest), *parts) == 1
        assert load(c, "n\n50\n51\n0\n", "--table", "b", *parts) == 1
        db.execute("DELETE FROM b WHERE n IN (50, 51)")
        if not CONTROL:
            db.execute("INSERT INTO b VALUES (999)")
        code = load(c, dump(copy("a (n)", ["1", "2", "3"]) + rest), *parts)
    return ["the dump is refused, and told to delete rows that have gone"] if code else []


run(check)
