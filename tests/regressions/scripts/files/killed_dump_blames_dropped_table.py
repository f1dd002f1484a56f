"""A table that a file filled is dropped. A dump makes it anew, and is killed just after its schema.
A client adds a row. Expected: the dump goes on, as it did. CONTROL=1 leaves out the file.
"""

import os
import subprocess

from rig import DAYBOOK, Cluster, daybook, run, wait_for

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
        assert CONTROL or load(c, "n\n1\n2\n3\n", "--table", "t") == 0
        db.execute("DROP TABLE t")
        rows = [str(n) for n in range(300_000)]  # So that the pass after the schema takes a while.
        text = dump(
            "CREATE TABLE public.a (\n n int\n);\nCREATE TABLE public.t (\n n int\n);\n"
            + copy("a (n)", rows)
            + copy("t (n)", ["1", "2", "3"])
        )
        path = c.scratch / "d.sql"
        path.write_text(text)
        with subprocess.Popen([DAYBOOK, "import", "--url", c.url, path]) as first:
            made = "SELECT 1 FROM pg_class WHERE relname = 'a'"
            wait_for("the schema", lambda: db.execute(made).fetchall())
            first.kill()
        db.execute("INSERT INTO t VALUES (999)")
        code = load(c, text)
    return ["the dump is refused for a load into a table that was dropped"] if code else []


run(check)
